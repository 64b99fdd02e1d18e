"""A cluster scheduler: (job, task) keys, a few owners that fan out to many workers, states with `until`, hot image
names that look an hour back, counts and `nodes` over a large group, and rare drains that watch frequent starts."""
import itertools

from world import HOUR, Family, names

SCHEDULERS, WORKERS = names("sched", 3), names("worker", 32)
GROUPS = {"schedulers": SCHEDULERS, "workers": WORKERS, "registries": ["registry"]}
DECLARATIONS = """\
event submitted(job: int, team: int, tasks: int)
event assigned(job: int, task: int, team: int, memory: int, worker: node)
event started(job: int, task: int, team: int, image: text, scheduler: node)
event sampled(job: int, task: int, memory: int)
event exited(job: int, task: int, team: int, code: int, scheduler: node)
event recorded(job: int, task: int)
event signed(image: text)
event drain(worker: node)
event elected(cell: int)
event resigned(cell: int)
state running(job, task) from started to exited
state leader(cell) from elected to resigned

"""
TEAM = ("team == <1..120>",)
TASK = "job == a.job, task == a.task"
FAMILIES = [
    Family("starts", 200, f"""on a: assigned({{}}) at schedulers
        expect eventually[0,<20..300>] started({TASK}) at a.worker""", (*TEAM, "memory > <256..4000>")),
    Family("within_memory", 100, f"""on a: assigned({{}}) at schedulers expect
        not sampled({TASK}, memory > a.memory) at a.worker «until|unless|until[0,{HOUR}]» exited({TASK}) at a.worker""",
           (*TEAM, "memory < <1000..8000>")),
    Family("recorded", 100, f"""on a: exited({{}}) at workers
        expect eventually[0,<20..100>] recorded({TASK}) at a.scheduler""", (*TEAM, "code «==|!=» 0")),
    Family("sampled", 100, f"""on a: started({{}}) at workers
        expect eventually[0,<20..60>] (sampled({TASK}) at here or not running({TASK}) at here)""", TEAM),
    Family("signed", 50, f"""on a: started({{}}) at workers
        expect once[0,<{HOUR}..{24 * HOUR}>] signed(image == a.image) at registry""", TEAM),
    Family("runs_once", 20, f"""on a: assigned(task == 0, {{}}) at schedulers
        expect always[0,<30..60>] nodes(running({TASK}) at workers) <= 1""", TEAM),
    Family("job_runs", 40, """on j: submitted({}) at schedulers
        expect count[0,<50..100>](started(job == j.job) at workers) >= 1""", (*TEAM, "tasks > <1..9>")),
    Family("drained", 5, "on d: drain at schedulers expect always[<10..20>,<30..40>] not started at d.worker"),
    Family("one_leader", 60, "on epoch expect nodes(leader(cell == <0..59>) at schedulers) <= 1"),
]


def run(world):
    images = [f"registry.example.net/team{n % 120}/service{n}:{world.hex(7)}" for n in range(600)]
    image_of, team_of, jobs = world.zipf(images, 1), world.zipf(range(1, 300), 0.9), itertools.count(9_100_000)
    for image in images[:-1]:
        world.emit("registry", 0, "signed", image=image)
    drained = {}
    for worker in world.sample(WORKERS, 4):
        drained[worker] = world.uniform(0, world.epochs)
        world.emit(SCHEDULERS[0], drained[worker], "drain", worker=worker)
    for time, scheduler in world.arrivals(SCHEDULERS, 500):
        job, team, image, tasks = next(jobs), team_of(), image_of(), min(200, int(world.lognormvariate(2, 1)) + 1)
        world.emit(scheduler, time, "submitted", job=job, team=team, tasks=tasks)
        free = [worker for worker in WORKERS if not 0 <= time - drained.get(worker, world.epochs) < 50]
        memory = 256 * world.randint(1, 32)
        for task in range(tasks):
            run_task(world, world.after(time, 1), dict(job=job, task=task), team, image, memory, scheduler,
                     world.choice(free))
    for cell in range(60):
        time = 0
        while time < world.epochs:
            leader = world.choice(SCHEDULERS)
            world.emit(leader, time, "elected", cell=cell)
            time = world.after(time, 300)
            world.emit(leader, time + (2 if world.chance(0.05) else -2), "resigned", cell=cell)


def run_task(world, time, key, team, image, memory, scheduler, worker):
    world.emit(scheduler, time, "assigned", **key, team=team, memory=memory, worker=worker)
    if world.chance(0.0003):
        return
    time = world.after(time, 4)
    world.emit(worker, time, "started", **key, team=team, image=image, scheduler=scheduler)
    end = world.after(time, 30, 0.8)
    while (time := time + 8) < min(end, world.epochs):
        world.emit(worker, time, "sampled", **key, memory=int(memory * world.uniform(0.2, 1.0002)))
    world.emit(worker, end, "exited", **key, team=team, code=int(world.chance(0.03)), scheduler=scheduler)
    world.emit(scheduler, world.after(end, 1.5), "recorded", **key)
