"""Data parallelism over several machines, with the environment variables of `torch.distributed`, or on one."""

import multiprocessing
import os
import random
import time
from collections.abc import Callable, Iterator, Sequence

import torch
from torch import Tensor, distributed

RANK, PROCESS_COUNT = int(os.environ.get("RANK", 0)), int(os.environ.get("WORLD_SIZE", 1))
# One core is left for the exchange and the optimizer.
WORKER_COUNT = int(os.environ.get("WORKER_COUNT", max(1, len(os.sched_getaffinity(0)) - 1)))


def exchange_parts(values: Tensor) -> Tensor:
    """Sends part `i` of `values` to process `i`, and returns the parts that the processes sent to this one."""
    if PROCESS_COUNT == 1:
        return values
    if not distributed.is_initialized():
        distributed.init_process_group("gloo")
    received = torch.empty_like(values)
    distributed.all_to_all_single(received, values)
    return received


def sum_scalars(values: Tensor) -> Tensor:
    return exchange_parts(values.repeat(PROCESS_COUNT)).view(PROCESS_COUNT, -1).sum(dim=0)


def sum_vector(values: Tensor) -> Tensor:
    """Takes two exchanges, where a ring would take two for each process."""
    padded = torch.nn.functional.pad(values.bfloat16(), (0, -len(values) % PROCESS_COUNT))
    own_part = exchange_parts(padded).view(PROCESS_COUNT, -1).sum(dim=0)
    return exchange_parts(own_part.repeat(PROCESS_COUNT))[: len(values)].float()


def iterate_steps(
    parameters: Sequence[Tensor],
    compute_loss: Callable[[Tensor], Tensor],
    draw_batches: Callable[[int], Iterator[Tensor]],
    seconds: float,
) -> Iterator[tuple[int, float, list[Tensor]]]:
    """Yields the step, the share of `seconds` that has passed, and the clipped mean gradients of `parameters`.

    Worker processes compute gradients without pause, and a step takes those that are finished. So no machine waits for
    a slow one's batch, and the exchange overlaps the computation. The caller must update the weights through `.data`.
    `draw_batches` takes the index of a worker on this machine.
    """
    # Compiled kernels hold the interpreter lock, so the workers cannot be threads.
    context, sizes = multiprocessing.get_context("fork"), [parameter.numel() for parameter in parameters]
    lock, sums, totals = context.Lock(), torch.zeros(sum(sizes)).share_memory_(), torch.zeros(2).share_memory_()

    def add_gradients(batch: Tensor) -> None:
        with torch.autocast("cpu", torch.bfloat16):
            loss = compute_loss(batch)
        gradients = torch.autograd.grad(loss, parameters)
        with lock:
            for part, gradient in zip(sums.split(sizes), gradients, strict=True):
                part.view(gradient.shape).add_(gradient)
            totals.add_(torch.tensor([loss.item(), batch[:, 1:].numel()]))

    def run_worker(index: int) -> None:
        os.nice(5)
        random.seed(RANK * WORKER_COUNT + index)
        torch.manual_seed(RANK * WORKER_COUNT + index)
        for batch in draw_batches(index):
            add_gradients(batch)

    torch.set_num_threads(1)
    torch.set_flush_denormal(True)
    for parameter in parameters:
        parameter.share_memory_()
    # The workers inherit what the first batch compiles.
    add_gradients(next(draw_batches(0)))
    workers = [context.Process(target=run_worker, args=(index,), daemon=True) for index in range(WORKER_COUNT)]
    for worker in workers:
        worker.start()
    sum_scalars(totals)
    start_time, step, token_count = time.monotonic(), 0, 0.0
    try:
        while True:
            with lock:
                own_sums, own_totals = sums.bfloat16(), totals.clone()
                sums.zero_()
                totals.zero_()
            elapsed = torch.tensor([(time.monotonic() - start_time) / PROCESS_COUNT])
            loss, batch_tokens, elapsed_s = sum_scalars(torch.cat([own_totals, elapsed])).tolist()
            if elapsed_s >= seconds:
                return
            if batch_tokens == 0:
                time.sleep(0.1)
                continue
            gradients = sum_vector(own_sums) / batch_tokens
            parts = gradients.div_(gradients.norm().clamp(min=1)).split(sizes)
            step, token_count = step + 1, token_count + batch_tokens
            if step % 20 == 10:
                print_once(f"step {step}, {elapsed_s:.0f} s, {token_count:.0f} tokens: loss {loss / batch_tokens:.3f}")
            yield step, elapsed_s / seconds, [part.view_as(p) for part, p in zip(parts, parameters, strict=True)]
    finally:
        for worker in workers:
            worker.terminate()


def print_once(message: str) -> None:
    if RANK == 0:
        print(message, flush=True)
