"""Injects faults. Each one ends before its method returns, and two injectors run at once on disjoint servers."""

import json
import os
import resource
import shutil
import signal
import time

from federation import USER
from removals import remove_guest, revoke_token

FAULT_KINDS = ["kill_server", "run_crash_loop", "pause_server", "cut_links", "wipe_disk", "restore_backup"]
FAULT_KINDS += ["fill_disk", "step_clock", "cut_one_direction", "restore_without_database", "roll_back_disk"]
# Injected only if --faults names them, so that a seed keeps its sequence of the other faults.
EXTRA_FAULT_KINDS = ["allow_short_contacts", "distort_frames", "wipe_disk_repeatedly"]
CLOCK_OFFSETS_S = [-2e9, -86400, -90, 90, 200 * 86400, 3e9]  # From before 1970 to beyond 2106.


class FaultInjector:
    def __init__(self, servers, administrator, links, record, generator, stop):
        self.administrator = administrator
        self.servers, self.links, self.record, self.random, self.stop = servers, links, record, generator, stop

    def inject_faults(self, kinds):
        faults = [getattr(self, kind) for kind in kinds]
        while True:
            for fault in self.random.sample(faults, len(faults)):
                if self.stop.wait(self.random.uniform(2, 8)):
                    return
                server = self.random.choice(self.servers)
                self.record["faults"].append({"kind": fault.__name__, "server": server.name, "time": time.time()})
                with server.command_lock:
                    fault(server)

    def kill_server(self, server):
        server.kill_process()
        self.stop.wait(self.random.uniform(0, 15))
        server.start_process()

    def run_crash_loop(self, server):
        for _ in range(6):
            server.kill_process()
            server.start_process()
            self.stop.wait(self.random.uniform(0.05, 1.5))

    def pause_server(self, server):
        server.process.send_signal(signal.SIGSTOP)
        self.stop.wait(self.random.uniform(4, 15))
        server.process.send_signal(signal.SIGCONT)

    def cut_links(self, server):
        links = [link for link in self.links if server.name in link.ends]
        self.interrupt_links(self.random.choice([links, links, links[:1]]), self.random.uniform(10, 25))

    def interrupt_links(self, links, duration_s):
        for link in links:
            link.cut_count += 1
        self.stop.wait(duration_s)
        for link in links:
            link.cut_count -= 1

    def allow_short_contacts(self, server):
        """Isolates `server`, except for contacts that can end before its backlog has arrived."""
        links = [link for link in self.links if server.name in link.ends]
        for duration_s in (40, 15, 15):
            self.interrupt_links(links, duration_s)
            self.stop.wait(self.random.uniform(2, 8))

    def distort_frames(self, server):
        links = [link for link in self.links if server.name in link.ends]
        for link in links:
            link.distortion_count += 1
        self.stop.wait(self.random.uniform(10, 25))
        for link in links:
            link.distortion_count -= 1

    def cut_one_direction(self, server):
        directions = [(link, self.random.choice(link.ends)) for link in self.links if server.name in link.ends]
        for link, sender in directions:
            link.cut_senders.append(sender)
        self.stop.wait(self.random.uniform(10, 25))
        for link, sender in directions:
            link.cut_senders.remove(sender)

    def step_clock(self, server):
        """The offset stays until the server's next step."""
        path = server.fault_path.with_suffix(".new")
        path.write_text(json.dumps({"clock_offset_s": self.random.choice(CLOCK_OFFSETS_S)}))
        path.replace(server.fault_path)

    def fill_disk(self, server):
        """Makes write(2) fail: first beyond a random offset, which can truncate a commit, and then at every offset."""

        def limit_file_size(byte_count):
            resource.prlimit(server.process.pid, resource.RLIMIT_FSIZE, (byte_count, resource.RLIM_INFINITY))

        interval = {"server": server.name, "start": time.time()}
        log_length = len((server.directory / "data/thicket.db-log").read_bytes().rstrip(b"\0"))
        limit_file_size(int(log_length * self.random.uniform(0.5, 1.1)))
        self.stop.wait(self.random.uniform(1, 5))
        limit_file_size(0)
        interval["unwritable_start"] = time.time()
        self.stop.wait(self.random.uniform(2, 10))
        self.record["full_disks"].append(dict(interval, end=time.time()))
        if self.random.random() < 0.3:
            self.kill_server(server)
        else:
            limit_file_size(resource.RLIM_INFINITY)

    def wipe_disk(self, server):
        server.kill_process()
        shutil.rmtree(server.directory / "data")
        server.recreate_accounts()
        self.restart_after_disk_loss(server, "wipe", backup_time=0)

    def wipe_disk_repeatedly(self, server):
        """Each later wipe interrupts the recovery from the previous one."""
        for _ in range(3):
            self.wipe_disk(server)
            if self.stop.wait(self.random.uniform(2, 8)):
                return

    def restore_backup(self, server, kind="restore"):
        token = server.run_command("user", "token", USER)
        backup_time, path = time.time(), server.create_backup()
        self.withdraw_access_and_kill(server, token)
        if kind == "restore_without_database":
            shutil.rmtree(server.directory / "data")
        server.run_command("restore", "--discard-unsent", path)
        path.unlink()
        self.restart_after_disk_loss(server, kind, backup_time)

    def restore_without_database(self, server):
        self.restore_backup(server, "restore_without_database")

    def roll_back_disk(self, server):
        """Puts back a copy of the data directory, as a virtual machine's snapshot does."""
        token, backup_time = server.run_command("user", "token", USER), time.time()
        server.process.send_signal(signal.SIGSTOP)
        os.waitid(os.P_PID, server.process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
        snapshot_path = shutil.copytree(server.directory / "data", server.directory / "snapshot")
        snapshot_end = time.time()
        server.process.send_signal(signal.SIGCONT)
        self.withdraw_access_and_kill(server, token)
        shutil.rmtree(server.directory / "data")
        snapshot_path.rename(server.directory / "data")
        self.restart_after_disk_loss(server, "rollback", backup_time, snapshot_end=snapshot_end)

    def withdraw_access_and_kill(self, server, token):
        """Revokes `token` and removes a guest, both of which the backup still has."""
        revoke_token(server, self.record, token)
        remove_guest(self.administrator, self.record, self.random, server.name)
        self.stop.wait(self.random.uniform(3, 12))
        server.kill_process()

    def restart_after_disk_loss(self, server, kind, backup_time, **fields):
        time.sleep(1)  # Clients timestamp the killed process's last replies before the loss interval ends.
        loss = dict(fields, server=server.name, kind=kind, start=backup_time, end=time.time())
        self.record["disk_losses"].append(loss)
        server.start_process()
