"""Calls and messages among equal switches: long random text keys, obligations that flow both ways between every
pair, (sender, reference) keys, chains over three nodes, and subscribers who must be attached at one switch only."""
from world import HOUR, Family, names

SWITCHES, BILLING = names("switch", 18), names("billing", 2)
GROUPS = {"switches": SWITCHES, "billers": BILLING}
DECLARATIONS = """\
event invite(call: text, caller: int, plan: int, callee_at: node, biller: node)
event ringing(call: text, caller_at: node)
event busy(call: text)
event answered(call: text, plan: int, caller_at: node)
event connected(call: text)
event hangup(call: text)
event rated(call: text, cents: int)
event submitted(sender: int, ref: int, plan: int, to: node)
event delivered(sender: int, ref: int)
event usage(subscriber: int, bytes: int)
event attach(subscriber: int, plan: int)
event detach(subscriber: int)
state attached(subscriber) from attach to detach

"""
PLAN = ("plan == <1..150>",)
FAMILIES = [
    Family("rings", 200, """on i: invite({}) at switches expect eventually[0,<10..60>]
        (ringing(call == i.call) at i.callee_at or busy(call == i.call) at i.callee_at)""", PLAN),
    Family("connects", 100, """on a: answered({}) at switches
        expect eventually[0,<5..20>] connected(call == a.call) at a.caller_at""", PLAN),
    Family("rated", 100, f"""on i: invite({{}}) at switches expect eventually[0,<100..600>]
        (busy(call == i.call) at i.callee_at or answered(call == i.call) at i.callee_at
         and eventually[0,<{HOUR}..{4 * HOUR}>] rated(call == i.call«|, cents > 0») at i.biller)""", PLAN),
    Family("delivered", 150, f"""on s: submitted({{}}) at switches expect eventually[0,<300..{72 * HOUR}>]
        delivered(sender == s.sender, ref == s.ref) at s.to""", PLAN),
    Family("one_place", 30, """on a: attach({}) at switches
        expect eventually[0,<10..30>] nodes(attached(subscriber == a.subscriber) at switches) <= 1""", PLAN),
    Family("flooding", 60, """on i: invite({}) at switches
        expect count[-<50..600>,0](invite(caller == i.caller) at here) <= <20..200>""", PLAN),
    Family("alive", 18, "on epoch expect eventually[0,<5..30>] usage at switch0<0..9>"),
]


def run(world):
    plan, far = world.zipf(range(1, 400), 1), world.zipf(SWITCHES, 0.6)

    def peer_of(switch):
        return SWITCHES[(SWITCHES.index(switch) + world.choice([-1, 0, 1])) % 18] if world.chance(0.6) else far()

    def subscriber():
        return 447_700_000_000 + (world.randrange(50) if world.chance(0.01) else world.randrange(10**7))

    for time, switch in world.arrivals(SWITCHES, 15_000):
        world.emit(switch, time, "usage", subscriber=subscriber(), bytes=int(world.lognormvariate(11, 2)))
    for time, switch in world.arrivals(SWITCHES, 4000):
        call(world, time, switch, peer_of(switch), subscriber(), plan())
    for time, switch in world.arrivals(SWITCHES, 3000):
        key, to = dict(sender=subscriber(), ref=world.randrange(256)), peer_of(switch)
        world.emit(switch, time, "submitted", **key, plan=plan(), to=to)
        if not world.chance(0.002):
            world.emit(to, world.after(time, 6, 1), "delivered", **key)
    for time, switch in world.arrivals(SWITCHES, 100):
        who, their_plan = subscriber(), plan()
        while time < world.epochs:
            world.emit(switch, time, "attach", subscriber=who, plan=their_plan)
            time = world.after(time, 80)
            world.emit(switch, world.after(time, 1), "detach", subscriber=who)
            switch = far()


def call(world, time, switch, peer, caller, plan):
    key, biller = f"{world.hex(24)}@{switch}.example.net", BILLING[caller % 2]
    world.emit(switch, time, "invite", call=key, caller=caller, plan=plan, callee_at=peer, biller=biller)
    time = world.after(time, 2)
    if world.chance(0.2):
        world.emit(peer, time, "busy", call=key)
    elif not world.chance(0.0003):
        world.emit(peer, time, "ringing", call=key, caller_at=switch)
        time = world.after(time, 12)
        world.emit(peer, time, "answered", call=key, plan=plan, caller_at=switch)
        world.emit(switch, world.after(time, 0.7), "connected", call=key)
        time = world.after(time, 25, 0.9)
        for side in (switch, peer):
            world.emit(side, time, "hangup", call=key)
        world.emit(biller, world.after(time, 4), "rated", call=key, cents=world.randrange(1, 300))
