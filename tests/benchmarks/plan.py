#!/usr/bin/env python3
"""Times `thicket plan` for a federation file with the links, nets, rooms and rate of the preset `mixed`."""

import argparse
import json
import resource
import subprocess
import tempfile
import time
from pathlib import Path

from federation import Json, print_result

NET_FIELDS = ("bps", "latency_ms", "jitter", "loss", "frame_overhead_bytes", "mtu_bytes", "preamble_ms")
CAMPS_PER_MESSAGE_PER_S = 100


def format_value(value: object) -> str:
    if isinstance(value, dict):
        return "{ " + ", ".join(f"{key} = {format_value(item)}" for key, item in value.items()) + " }"
    if isinstance(value, list):
        return "[" + ", ".join(map(format_value, value)) + "]"
    return json.dumps(value)


def build_net(name: str, links: list[Json]) -> Json:
    stations = sorted({link[end] for link in links for end in "ab"})
    return {"name": name, "stations": stations} | {field: links[0][field] for field in NET_FIELDS if field in links[0]}


def format_federation(scenario: Json) -> str:
    links = scenario["links"]
    net_links = {net["name"]: [link for link in links if link.get("net") == net["name"]] for net in scenario["nets"]}
    tables = {
        "camps": scenario["nodes"],
        "links": [link for link in links if "net" not in link],
        "nets": [build_net(name, members) for name, members in net_links.items()],
        "rooms": [{"name": room["name"], "camps": room["nodes"]} for room in scenario["rooms"]],
    }
    return "".join(f"{name} = {format_value(entries)}\n" for name, entries in tables.items())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path)
    parser.add_argument("--camp-count", type=int, default=2500)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="thicket-benchmark-") as name:
        directory = Path(name)
        generate_arguments = ["scenario", "generate", "mixed", f"--nodes={options.camp_count}", f"--out={directory}"]
        subprocess.run([options.binary, *generate_arguments], check=True, stdout=subprocess.DEVNULL)
        federation_path = directory / "federation.toml"
        federation_path.write_text(format_federation(json.loads((directory / "scenario.json").read_text())))
        rate = options.camp_count / CAMPS_PER_MESSAGE_PER_S
        command = [options.binary, "plan", federation_path, f"--rate={rate}", f"--out={directory / 'plan'}"]
        start_time = time.monotonic()
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
            assert process.stdout
            verdict = process.stdout.readline()
            verdict_s, output = time.monotonic() - start_time, process.stdout.read()
        if "report: " not in output:
            raise SystemExit(f"`thicket plan` exited with {process.returncode} before it wrote its report")
        usage = resource.getrusage(resource.RUSAGE_CHILDREN)
        print(verdict + output)
        print_result(
            {
                "verdict_s": verdict_s,
                "total_s": time.monotonic() - start_time,
                "cpu_s": usage.ru_utime + usage.ru_stime,
                "memory_kib": usage.ru_maxrss,
            }
        )


if __name__ == "__main__":
    main()
