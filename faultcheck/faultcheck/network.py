"""Machines on one machine: a network namespace for each, joined by a bridge that leads nowhere else."""
import json
import os
import subprocess
import sys

from . import echo, wire

SUBNET = "198.18.0"  # reserved for tests of networks
FIRST_SITE = "main"
INSIDE = "FAULTCHECK_ISOLATED"


def sh(command, stdin=None):
    subprocess.run(command, shell=True, check=True, input=stdin, text=True)


def isolate():
    """Runs this program again with a network, mounts and processes of its own, which all vanish when it ends."""
    if INSIDE not in os.environ:
        os.environ[INSIDE] = "1"
        os.execvp("unshare", ["unshare", "--net", "--mount", "--pid", "--kill-child", "--mount-proc", sys.executable, *sys.argv])


def host(number):
    return f"{SUBNET}.{10 + number}"


class Network:
    def __init__(self, latency_ms=0, apart_ms=0):
        """With a latency, every site but the first has a bridge of its own, that far from the first one's.

        Sites that are `apart` all have one, and a round trip between any two takes that long.
        """
        self._hosts, self._latency_ms, self._wires, self._are_apart = [], latency_ms or apart_ms / 4, {}, bool(apart_ms)
        sh("mkdir -p /run/netns && mount -t tmpfs tmpfs /run/netns && ip link set lo up")
        sh(f"ip link add hub type bridge && ip addr add {SUBNET}.1/24 dev hub && ip link set hub address 02:00:00:00:00:01 up")

    def _bridge_of(self, site):
        """The bridge, and the address that clients have on it. They are at every site, so only the processes see the latency."""
        if (site == FIRST_SITE and not self._are_apart) or not self._latency_ms:
            return "hub", f"{SUBNET}.1"
        if site not in self._wires:
            self._add_site(site, 2 + len(self._wires))
        return site, f"{SUBNET}.{2 + list(self._wires).index(site)}"

    def _add_site(self, site, number):
        self._wires[site] = joint = subprocess.Popen([sys.executable, wire.__file__, f"{site}-near", f"{site}-far", str(self._latency_ms)],
                                                     stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        joint.stdout.readline()
        sh("echo 1 >/proc/sys/net/ipv4/conf/all/arp_ignore")  # each bridge answers only for its own address
        sh(f"ip link add {site} type bridge && ip addr add {SUBNET}.{number}/32 dev {site}"
           f" && ip link set {site} address 02:00:00:00:00:{number:02} up"
           f" && ip link set {site}-near master hub up && ip link set {site}-far master {site} up")
        joint.stdin.close()

    def add_host(self, site=FIRST_SITE):
        address, link, (bridge, clients) = host(len(self._hosts)), f"link{len(self._hosts)}", self._bridge_of(site)
        self._hosts.append(address)
        sh(f"ip netns add {address} && ip link add {link} type veth peer name eth0 netns {address}"
           f" && ip link set {link} master {bridge} up && ip -n {address} addr add {address}/24 dev eth0"
           f" && ip -n {address} link set eth0 up && ip -n {address} link set lo up && ip route add {address} dev {bridge} src {clients}")
        return address

    def bytes_between_sites(self):
        """Frames that have left a site, with their Ethernet headers. It needs sites that are apart."""
        links = (json.loads(subprocess.check_output(["ip", "-j", "-s", "link", "show", f"{site}-far"])) for site in self._wires)
        return sum(link[0]["stats64"]["tx"]["bytes"] for link in links)

    def enter(self, address):
        return ["ip", "netns", "exec", address]

    def drop(self, senders, receivers, percent=100, only=""):
        """Loses packets at the receiver, so that the sender is told nothing. `only` narrows them, in nft's words."""
        share = f"numgen random mod 100 < {percent}" if percent < 100 else ""
        for receiver in receivers:
            others = ", ".join(sender for sender in senders if sender != receiver)
            sh(f"ip netns exec {receiver} nft -f -",
               f"table ip faults {{ chain lose {{ type filter hook input priority 0; ip saddr {{ {others} }} {only} {share} drop; }}; }}\n")

    def echo_datagrams(self, seconds, seed):
        return int(subprocess.check_output([sys.executable, echo.__file__, str(seconds), str(seed)]))

    def heal(self):
        sh(" & ".join(f"ip netns exec {address} nft 'add table ip faults; delete table ip faults'" for address in self._hosts) + "; wait")
