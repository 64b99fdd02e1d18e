"""Real processes, each on a host of its own, and the things that can be done to them and to their disks."""
import json
import os
import shutil
import signal
import subprocess
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Callable

from .deployment import Deployment
from .network import sh

SMALL_JVM = "-Xmx256m -XX:+UseSerialGC -XX:TieredStopAtLevel=1"


class Cluster:
    def __init__(self, obligo, deployment, network, recorder, as_machines, crowded, released=None):
        self._as_machines, self._crowded = as_machines, crowded
        self._obligo, self._deployment, self._network, self._recorder = released or obligo, deployment, network, recorder
        self._newest = obligo
        self._running, self._connectors = {}, {}
        self._logs = deployment.folder / "logs"
        self._logs.mkdir()

    def command(self, *arguments, timeout_s=0):
        return subprocess.run(["timeout", str(timeout_s), self._obligo, *arguments], capture_output=True, text=True)

    def begin(self, *arguments):
        return subprocess.Popen([self._obligo, *arguments], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)

    def new_hosts(self):
        """An empty host for each machine, in its site."""
        return {process["machine"]: self._network.add_host(process["site"]) for process in self._deployment.processes.values()}

    def start(self, *names):
        for name in names:
            self._running[name] = self._spawn(self._deployment, name, f"{name}.log")
            self._start_connector(name)

    def _start_connector(self, name):
        """It is killed and paused with its machine's process."""
        deployment, process = self._deployment, self._deployment.processes[name]
        groups = [deployment.seats[node] for node in deployment.business.topics]
        if groups and not self._as_machines and any(name in seats for seats in (*groups, deployment.partitions[0])):
            with open(self._logs / f"{name}.kafka", "a") as log:
                self._connectors[name] = subprocess.Popen(
                    [*self._network.enter(process["host"]), self._obligo, "kafka", deployment.file, process["machine"]], stdout=log, stderr=log,
                    start_new_session=True, env={"OBLIGO_JAVA_OPTS": SMALL_JVM, "OBLIGO_PROCESS_OPTS": SMALL_JVM, **os.environ})

    def _kill_connector(self, name):
        if connector := self._connectors.pop(name, None):
            if connector.poll() is not None:
                self._recorder.write("deaths", process=f"the connector beside {name}", exit=connector.returncode)
            else:
                os.killpg(connector.pid, signal.SIGKILL)
            connector.wait()

    def restart_connectors(self):
        for name in list(self._connectors):
            self._kill_connector(name)
            self._start_connector(name)

    def _spawn(self, deployment, name, log_name):
        (command, target), environment = self._launch(deployment.processes[name])
        with open(self._logs / log_name, "a") as log:
            print(f"--- started at {self._recorder.now():.1f}", file=log, flush=True)
            return subprocess.Popen([*self._network.enter(deployment.processes[name]["host"]), self._obligo, command, deployment.file, target],
                                    stdout=log, stderr=log, start_new_session=True, env={**environment, **os.environ})

    @contextmanager
    def on_own_machine(self, name):
        """Restarts a process with a deployment file, secrets and a disk of its own, which nothing that is done to the cluster's reaches.

        Gives that deployment and the process. If it is refused one day, it may log errors and exit, so its log is not checked for those.
        """
        self.kill(name)
        folder, plan = self._deployment.file.parent, json.loads(self._deployment.file.read_text())
        own = f"own-{self._deployment.processes[name]['machine']}"
        shutil.copytree(folder / plan["secrets"], folder / own / "secrets")
        sh(f"cp -a '{self._deployment.data(name)}' '{folder / own / 'data'}'")
        plan["secrets"] = f"{own}/secrets"
        next(process for process in plan["processes"] if process["name"] == name)["data"] = f"{own}/data"
        (folder / f"{own}.json").write_text(json.dumps(plan))
        deployment = Deployment(self._deployment.folder, f"{own}.json")
        process = self._spawn(deployment, name, f"{name}.replaced")
        try:
            yield deployment, process
        finally:
            process.kill()
            process.wait()

    @contextmanager
    def keeping_their_file(self, names):
        """These processes see no change of the deployment file. Afterwards they restart with the new one, and with what they have saved."""
        with ExitStack() as machines:
            disks = {name: machines.enter_context(self.on_own_machine(name))[0].data(name) for name in names}
            yield
        for name, disk in disks.items():
            self.wipe(name)
            sh(f"cp -a '{disk}/.' '{self._deployment.data(name)}'")
            self.start(name)

    def upgrade(self) -> None:
        """What starts from now on is the program that is checked, and no longer an earlier release."""
        self._obligo = self._newest

    def _launch(self, process):
        """`obligo machine` chooses the JVM's options itself, for a machine of this many cores, and has its process rehearse."""
        cores = f"-XX:ActiveProcessorCount={4 if process['busy'] else 2}"
        if self._as_machines:
            return ("machine", process["machine"]), {"OBLIGO_JAVA_OPTS": cores, "OBLIGO_PROCESS_OPTS": cores}
        heap = f"-Xmx{self._deployment.business.heap_mib(process['busy'])}m -XX:+ExitOnOutOfMemoryError"
        compiler = "-XX:TieredStopAtLevel=1" if self._crowded and not process["busy"] else ""
        return ("node", process["name"]), {"OBLIGO_JAVA_OPTS": f"{heap} {cores} {compiler}"}

    def _signal(self, names, number):
        for name in names:
            if self._running[name].poll() is None:
                os.killpg(self._running[name].pid, number)
            if name in self._connectors and self._connectors[name].poll() is None:
                os.killpg(self._connectors[name].pid, number)

    def _note_if_dead(self, name: str) -> None:
        if self._running[name].poll() is not None:
            self._recorder.write("deaths", process=name, exit=self._running[name].returncode)

    def kill(self, *names):
        for name in names:
            self._kill_connector(name)
            self._note_if_dead(name)
        self._signal(names, signal.SIGKILL)
        for name in names:
            self._running.pop(name).wait()

    def ask_to_stop(self, name: str, await_end: Callable[[str, Callable[[], bool]], None]) -> None:
        self._kill_connector(name)
        self._note_if_dead(name)
        self._running[name].terminate()
        await_end(f"{name} has stopped", lambda: self._running[name].poll() is not None)
        del self._running[name]

    def stop(self):
        self.kill(*self._running)

    def memory_mib(self):
        pages = {name: int(Path(f"/proc/{process.pid}/statm").read_text().split()[1])
                 for name, process in self._running.items() if process.poll() is None}
        return {name: count * os.sysconf("SC_PAGE_SIZE") >> 20 for name, count in pages.items()}

    def pause(self, *names):
        self._signal(names, signal.SIGSTOP)

    def resume(self, *names):
        self._signal(names, signal.SIGCONT)

    def _hosts(self, names):
        return [self._deployment.processes[name]["host"] for name in names]

    def drop(self, senders, receivers, percent=100, only=""):
        self._network.drop(self._hosts(senders), self._hosts(receivers), percent, only)

    def cut(self, side, other_side):
        """Clients still reach both sides."""
        self.drop(side, other_side)
        self.drop(other_side, side)

    def cut_copying(self, name, others):
        """The replicas cannot reach each other, but their monitors still can."""
        for sender, receiver in [pair for other in others for pair in ((name, other), (other, name))]:
            self.drop([sender], [receiver], only=f"tcp dport {self._deployment.processes[receiver]['ports']['copy']}")

    def echo_datagrams(self, seconds, seed):
        return self._network.echo_datagrams(seconds, seed)

    def bytes_between_sites(self):
        return self._network.bytes_between_sites()

    def heal(self):
        self._network.heal()

    def wipe(self, name, folder=""):
        """`folder` narrows this, a copy or a restore to one folder within the process's data."""
        sh(f"find '{self._deployment.data(name) / folder}' -mindepth 1 -delete")

    def back_up(self, name):
        self.pause(name)
        self.copy(name)
        self.resume(name)

    def copy(self, name, folder="", label=""):
        """A process can have one copy for each label."""
        sh(f"cp -a '{self._deployment.data(name) / folder}' '{self._backup(name + label)}'")

    def restore(self, name, folder="", label=""):
        self.wipe(name, folder)
        sh(f"cp -a '{self._backup(name + label)}/.' '{self._deployment.data(name) / folder}'")
        shutil.rmtree(self._backup(name + label))

    def swap(self, name, folder=""):
        """Puts the copy back, and keeps what was there as the copy."""
        own, aside = self._deployment.data(name) / folder, self._backup(f"{name}-aside")
        sh(f"cp -a '{own}' '{aside}'")
        self.restore(name, folder)
        aside.rename(self._backup(name))

    def _backup(self, name):
        return self._deployment.folder / f"backup-{name}"

    def damage(self, name, how, random):
        """Tears or corrupts about half the files, within what was written: files may be padded with zeros."""
        for path in sorted(self._deployment.data(name).rglob("*")):
            content = bytearray(path.read_bytes()) if path.is_file() else b""
            written = len(content.rstrip(b"\0"))
            if written > 100 and random.random() < 0.5:
                at = random.randrange(written)
                if how == "torn":
                    del content[at:]
                else:
                    content[at] ^= 1 << random.randrange(8)
                path.write_bytes(content)
                self._recorder.write("damage", file=str(path), how=how, byte=at, written=written)

    def move_to_small_disk(self, name):
        if not self._deployment.data(name).is_mount():
            self.kill(name)
            shutil.copytree(self._deployment.data(name), self._backup(name))
            sh(f"mount -t tmpfs -o size=8g tmpfs '{self._deployment.data(name)}'")
            self.restore(name)
            self.start(name)

    def fill_disk(self, name):
        data = self._deployment.data(name)
        sh(f"mount -o remount,size={shutil.disk_usage(data).used + (4 << 20)} '{data}'")
        sh(f"cat /dev/zero >'{data}/ballast' 2>/dev/null || true")

    def free_disk(self, name):
        data = self._deployment.data(name)
        sh(f"rm -f '{data}/ballast' && mount -o remount,size=8g '{data}'")

    def replace(self, *names):
        """Each process, which must be dead, moves to a new and empty host."""
        for name in names:
            self.wipe(name)
            address = self._network.add_host(self._deployment.processes[name]["site"])
            done = self.command("replace", self._deployment.file, self._deployment.processes[name]["machine"],
                                f"m{address.rpartition('.')[2]}-new", "--host", address)
            done.check_returncode()
            self._deployment.reload()
        self.start(*names)

    def move(self, name):
        """Starts it on a new and empty host. Its old one runs on, so that must be a machine of its own."""
        self.wipe(name)
        site = self._deployment.processes[name]["site"]
        address = self._network.add_host(site)
        machine = f"m{address.rpartition('.')[2]}-new,{site},{address}"
        self.command("move", name, "--to", machine, "--data", self._deployment.file.parent).check_returncode()
        self._deployment.reload()
        self.start(name)

    def unmount(self):
        for data in map(self._deployment.data, self._deployment.processes):
            if data.is_mount():
                sh(f"umount '{data}'")
