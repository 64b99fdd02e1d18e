"""For `--sources kafka`: a real broker, producers for the settlement nodes' topics, and a consumer of the sink's."""
import os
import subprocess
import time
import urllib.request
from functools import partial
from pathlib import Path

from .faults import OUTAGE_S, Nemesis, each
from .ledger import encode
from .network import SUBNET
from .prober import POISON
from .sources import WRITERS, SourceDriver, Writer
from .subscriber import CommandSubscriber

HOME = Path(__file__).resolve().parents[1] / "broker"
JARS = HOME / "target" / "dependency"
ADDRESS, CLIENTS_PORT, SINK = f"{SUBNET}.1:9092", 9094, "verdicts"
# Only Obligo uses the listener that asks for a password.
GUARDED_ADDRESS, PASSWORD = f"{SUBNET}.1:9095", "not-for-any-log"
PROPERTIES = f"""\
bootstrap.servers={GUARDED_ADDRESS}
security.protocol=SASL_PLAINTEXT
sasl.mechanism=PLAIN
sasl.jaas.config=org.apache.kafka.common.security.plain.PlainLoginModule required username="obligo" password="{PASSWORD}";
"""
SETTINGS = f"""\
process.roles=broker,controller
node.id=1
controller.quorum.voters=1@127.0.0.1:9093
controller.listener.names=CONTROLLER
listeners=PLAINTEXT://{ADDRESS},SASL_PLAINTEXT://{GUARDED_ADDRESS},CONTROLLER://127.0.0.1:9093
listener.security.protocol.map=PLAINTEXT:PLAINTEXT,SASL_PLAINTEXT:SASL_PLAINTEXT,CONTROLLER:PLAINTEXT
sasl.enabled.mechanisms=PLAIN
listener.name.sasl_plaintext.plain.sasl.jaas.config=org.apache.kafka.common.security.plain.PlainLoginModule required user_obligo="{PASSWORD}";
log.dirs=data
log.index.size.max.bytes=1048576
log.cleaner.dedupe.buffer.size=4194304
auto.create.topics.enable=false
broker.session.timeout.ms=2000
broker.heartbeat.interval.ms=200
offsets.topic.replication.factor=1
transaction.state.log.replication.factor=1
transaction.state.log.min.isr=1
transaction.state.log.num.partitions=1
"""


def java_home():
    return subprocess.check_output(["bash", "-c", 'source "$1" && echo "$JAVA_HOME"', "-", HOME.parents[1] / "obligo"], text=True).strip()


def fetch_jars():
    if not JARS.exists():
        subprocess.run(["mvn", "-B", "-q", "dependency:copy-dependencies"], cwd=HOME, check=True, env={**os.environ, "JAVA_HOME": java_home()})


class Broker:
    def __init__(self, folder):
        self._folder = folder / "broker"
        self._folder.mkdir()
        (self._folder / "server.properties").write_text(SETTINGS)
        self._java("kafka.tools.StorageTool", "format", "-c", "server.properties", "--cluster-id=faultcheck").wait()
        self.start()

    def _java(self, *arguments, stdout=None):
        with open(self._folder / "log", "a") as log:
            return subprocess.Popen([f"{java_home()}/bin/java", "-Xmx400m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-Dstdout.encoding=UTF-8",
                                     "-cp", JARS / "*", *map(str, arguments)], cwd=self._folder, stdout=stdout or log, stderr=log)

    def start(self):
        self._process = self._java("kafka.Kafka", "server.properties")

    def kill(self):
        self._process.kill()
        self._process.wait()

    def start_clients(self, topics: list[str], partitions: int):
        clients = self._java(HOME / "Clients.java", ADDRESS, CLIENTS_PORT, partitions, SINK, *topics, stdout=subprocess.PIPE)
        if not clients.stdout.readline():
            raise SystemExit(f"Kafka did not start: see {self._folder / 'log'}")
        return clients


class Producer(Writer):
    """Writes one partition. Now and then it aborts a transaction, whose event would break a rule."""

    def _deliver(self, records):
        if self._random.random() < 0.05:
            self._transact([self._source.record_of([POISON], self.stated), *records], "?abort")
        self._transact(records)
        return True

    def _transact(self, records, query=""):
        direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        direct.open(f"http://127.0.0.1:{CLIENTS_PORT}/{self._source.node}/{self._number}{query}", encode(records)).close()


class SinkReader(CommandSubscriber):
    """Only what the topic has counts, so it reads nothing from the log at the end."""

    def read_to_end(self, process, patience_s):
        pass


class KafkaDriver(SourceDriver):
    def __init__(self, deployment, *arguments):
        super().__init__(deployment, *arguments)
        self._topics, self.broker = deployment.business.topics, Broker(deployment.folder)
        self._cuts = "cut" in deployment.business.sources.values()
        idle_partitions = 1 if self._cuts else 0
        self._clients = self.broker.start_clients(self._topics, WRITERS + idle_partitions)

    def _writer_type(self, node):
        return Producer if node in self._topics else Writer

    def _audience(self):
        return [*super()._audience(), SinkReader("sink", self._clients, self.deployment, self.recorder, self._seed)]

    def _settle(self):
        """The producers end with the consumer, whose process they share. A cut would take that for idleness, so the broker ends first."""
        super()._settle()
        for node in self._topics:
            self.ledgers[node].silent = True
        time.sleep(1)
        if self._cuts:
            self.broker.kill()


class KafkaNemesis(Nemesis):
    def faults_of(self, scenario):
        return KAFKA_FAULTS[scenario]

    def kill_broker(self):
        with self._fault("the broker is killed", self._everyone):
            self._driver.broker.kill()
            time.sleep(OUTAGE_S)
            self._driver.broker.start()

    def kill_connectors(self):
        with self._fault("every connector is killed", self._everyone):
            self._cluster.restart_connectors()
            time.sleep(OUTAGE_S)


K = KafkaNemesis
FAULTS = [*each(K.kill, ["settlement"]), *each(K.pause, ["log", "settlement"]), K.kill_connectors, K.kill_broker,
          partial(K.kill_many, count=None)]
KAFKA_FAULTS = {"kafka": FAULTS, "kafka-cut": FAULTS}
