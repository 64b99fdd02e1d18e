"""Backups of a cluster under load, and a restore of one on other machines."""
import json
import time
from concurrent.futures import ThreadPoolExecutor

from .faults import CALM_S
from .record import Record
from .restores import Restorer, try_cursors
from .subscriber import Subscriber

RUN_ON_S = 8


class Archivist(Restorer):
    def __init__(self, *arguments):
        super().__init__(*arguments)
        self._recorder, self._folder = self._driver.recorder, self._deployment.folder
        self._backups, self._abandoned = self._folder / "backups", []

    def faults_of(self, scenario):
        return BACKUPS[scenario]

    def _command(self, *arguments):
        began = self._recorder.now()
        done = self._cluster.command(*arguments, timeout_s=120)
        self._recorder.write("backups", command=list(map(str, arguments)), began=began, exit=done.returncode, said=done.stdout + done.stderr)

    def _back_up(self):
        self._command("backup", self._backups, "--data", self._deployment.file.parent)

    def _pins(self):
        return [pin for name in self._everyone for pin in self._deployment.data(name).glob("pins/*")]

    def back_up_in_peace(self):
        """It is no fault, so the spell that covers it owes every verdict in time."""
        with ThreadPoolExecutor() as pool:
            backups = pool.submit(lambda: [self._back_up() for _ in range(2)])
            self._leave_alone(self._spell_s)
            while not backups.done():
                self._leave_alone(self._spell_s)

    def abandon_a_backup(self):
        """The command is killed once it has pinned something. Its pins must go by themselves."""
        command = self._cluster.begin("backup", self._folder / "abandoned", "--data", self._deployment.file.parent, "--rate", "1")
        while not self._pins() and command.poll() is None:
            time.sleep(0.01)
        command.kill()
        command.wait()
        self._recorder.write("abandoned-pins", pins=list(map(str, self._pins())))
        self._abandoned = self._pins()

    def back_up_through_a_failover(self, kind):
        with ThreadPoolExecutor() as pool:
            backup = pool.submit(self._back_up)
            while set(self._pins()) <= set(self._abandoned) and not backup.done():
                time.sleep(0.01)
            self.kill(kind)

    def restore_elsewhere(self):
        """Subscribers stop before the backup, so their cursors stay good. Ledgers send the rest again."""
        cluster, driver = self._cluster, self._driver
        driver.wait_for("the abandoned backup's pins are gone", lambda: not self._pins())
        with self._fault("a backup is restored on other machines", self._everyone), driver.subscribers_away():
            self._back_up()
            self._command("backup", self._backups, "--verify")
            cursors = self._later_cursors()
            cluster.kill(*self._everyone)
            for ledger in driver.ledgers.values():
                ledger.silent, ledger.after_loss = True, "resend"
                self._recorder.write("losses", node=ledger.node)
            self._deployment.file.parent.rename(self._folder / "lost")
            moves = [f"--move={machine}={machine}-new,{host}" for machine, host in cluster.new_hosts().items()]
            self._command("restore", self._backups, "--data", self._deployment.file.parent, "--tokens", self._folder / "lost/secrets/tokens", *moves)
            self._deployment.trust_again()
            cluster.start(*self._everyone)
            try_cursors(driver, self._random, cursors[:4])
            for ledger in driver.ledgers.values():
                ledger.silent = False
            driver.await_health()
        time.sleep(CALM_S)
        try_cursors(driver, self._random, cursors)

    def _later_cursors(self):
        """Those of some verdicts that the backup cannot hold."""
        sent = max(ledger.sent[-1]["epoch"] for ledger in self._driver.ledgers.values())
        name = f"undone-{sent}"
        reader = Subscriber(name, self._deployment, self._recorder, 0, partial=True, query={"only": "broken,undecided"})
        reader.start()
        time.sleep(RUN_ON_S)
        cursors = []

        def has_some():
            lines = (json.loads(line) for entry in Record(self._folder / "record").read(f"subscriber-{name}") for line in entry.get("lines", ()))
            cursors[:] = [line["cursor"] for line in lines if line.get("epoch", 0) > sent]
            return len(cursors) >= 12

        reader.stop()
        reader.join()
        self._driver.wait_for("there are later verdicts", lambda: has_some() or reader.read_to_end(self._everyone[0], RUN_ON_S))
        return [cursors[0], cursors[-1], *self._random.sample(cursors, 12)]


A = Archivist
BACKUPS = {
    "backup": [A.back_up_in_peace, A.abandon_a_backup, A.change_rules, lambda self: self.back_up_through_a_failover("log"),
               lambda self: self.back_up_through_a_failover("region"), A.restore_elsewhere, A.change_rules],
}
