"""Injects faults. Each one ends before its method returns, and two injectors run at once on disjoint servers."""

import shutil
import signal
import time


class FaultInjector:
    def __init__(self, servers, links, record, generator, stop):
        self.servers, self.links, self.record, self.random, self.stop = servers, links, record, generator, stop

    def inject_faults(self):
        faults = [self.kill_server, self.run_crash_loop, self.pause_server, self.cut_links]
        faults += [self.wipe_disk, self.restore_backup]
        while True:
            for fault in self.random.sample(faults, len(faults)):
                if self.stop.wait(self.random.uniform(2, 8)):
                    return
                server = self.random.choice(self.servers)
                self.record["faults"].append({"kind": fault.__name__, "server": server.name, "time": time.time()})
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
        links = self.random.choice([links, links, links[:1]])
        for link in links:
            link.cut_count += 1
        self.stop.wait(self.random.uniform(10, 25))
        for link in links:
            link.cut_count -= 1

    def wipe_disk(self, server):
        server.kill_process()
        shutil.rmtree(server.directory / "data")
        server.create_account()
        self.restart_after_disk_loss(server, backup_time=0)

    def restore_backup(self, server):
        backup_time, path = time.time(), server.directory / "backup.db"
        server.run_command("backup", path)
        self.stop.wait(self.random.uniform(3, 12))
        server.kill_process()
        server.run_command("restore", "--discard-unsent", path)
        path.unlink()
        self.restart_after_disk_loss(server, backup_time)

    def restart_after_disk_loss(self, server, backup_time):
        time.sleep(1)  # Clients timestamp the killed process's last replies before the loss interval ends.
        self.record["disk_losses"].append({"server": server.name, "start": backup_time, "end": time.time()})
        server.start_process()
