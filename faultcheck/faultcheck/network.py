"""Machines on one machine: a network namespace for each, joined by a bridge that leads nowhere else."""
import os
import subprocess
import sys

from . import echo

SUBNET = "198.18.0"  # reserved for tests of networks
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
    def __init__(self):
        self._hosts = []
        sh("mkdir -p /run/netns && mount -t tmpfs tmpfs /run/netns && ip link set lo up")
        sh(f"ip link add hub type bridge && ip addr add {SUBNET}.1/24 dev hub && ip link set hub address 02:00:00:00:00:01 up")

    def add_host(self):
        address, link = host(len(self._hosts)), f"link{len(self._hosts)}"
        self._hosts.append(address)
        sh(f"ip netns add {address} && ip link add {link} type veth peer name eth0 netns {address}"
           f" && ip link set {link} master hub up && ip -n {address} addr add {address}/24 dev eth0"
           f" && ip -n {address} link set eth0 up && ip -n {address} link set lo up")
        return address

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
        sh(" & ".join(f"ip netns exec {address} nft flush ruleset" for address in self._hosts) + "; wait")
