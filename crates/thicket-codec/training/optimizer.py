"""Muon for the inner weight matrices and AdamW for all other parameters."""

from collections import defaultdict

import torch
from torch import Tensor, nn

MOMENTUM = 0.9
# Multipliers of the learning rate and the weight decay. A fast pair embedding memorizes rare pairs.
ADAM_SETTINGS = {"token_embedding": (6.0, 0.1), "pair_embedding": (3.0, 0.5)}
DEFAULT_ADAM_SETTINGS = (0.7, 0.5)


def orthogonalize_matrices(matrices: Tensor) -> Tensor:
    """Approximates the nearest semi-orthogonal matrix of each matrix of a batch by Newton-Schulz iteration."""
    if matrices.shape[1] > matrices.shape[2]:
        return orthogonalize_matrices(matrices.mT).mT
    result: Tensor = (matrices / (matrices.norm(dim=(1, 2), keepdim=True) + 1e-12)).bfloat16()
    for _ in range(5):
        gram = result @ result.mT
        result = torch.baddbmm(result, torch.baddbmm(gram, gram, gram, beta=-4.775, alpha=2.0315), result, beta=3.4445)
    return result


class Optimizer:
    """Unlike `torch.optim.Muon`, processes the matrices of equal shape in one batch."""

    def __init__(self, network: nn.Module, weight_decay: float) -> None:
        self.weight_decay = weight_decay
        self.matrices: dict[torch.Size, list[Tensor]] = defaultdict(list)
        adam_groups = []
        for name, parameter in network.named_parameters():
            if parameter.ndim == 2 and "embedding" not in name and not name.startswith("output"):
                self.matrices[parameter.shape].append(parameter)
            else:
                scale, decay = ADAM_SETTINGS.get(name.split(".")[-1], DEFAULT_ADAM_SETTINGS)
                adam_groups.append({"params": [parameter], "scale": scale, "weight_decay": weight_decay * decay})
        self.momenta = {shape: torch.zeros_like(torch.stack(group)) for shape, group in self.matrices.items()}
        self.adam = torch.optim.AdamW(adam_groups, betas=(0.8, 0.98), eps=1e-10, fused=True)

    @torch.no_grad()
    def apply_gradients(self, learning_rate: float) -> None:
        for adam_group in self.adam.param_groups:
            adam_group["lr"] = learning_rate * adam_group["scale"]
        self.adam.step()
        for shape, group in self.matrices.items():
            gradients = torch.stack([matrix.grad for matrix in group if matrix.grad is not None])
            momentum = self.momenta[shape].lerp_(gradients, 1 - MOMENTUM)
            updates = orthogonalize_matrices(gradients.lerp_(momentum, MOMENTUM)).float().contiguous()
            torch._foreach_mul_(group, 1 - learning_rate * self.weight_decay)
            torch._foreach_add_(group, updates.unbind(), alpha=-learning_rate * 0.2 * max(shape) ** 0.5)
