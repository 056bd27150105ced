"""A pool `first` with team-a's update, whose version becomes the base of a pool `second`."""

from client_support import *
from training_support import load_model, start_default_fleet


def train_model(model, learning_rate=1e-4):
    import torch

    optimizer, batch = torch.optim.AdamW(model.parameters(), lr=learning_rate), torch.randint(0, 128, (4, 8))
    for _ in range(3):
        model(input_ids=batch, labels=batch).loss.backward()
        optimizer.step()
        optimizer.zero_grad()
    return model


@contextlib.contextmanager
def start_first_round():
    """Yields the clients of the admin and of team-b. The base of `first` is in the directory `original`."""
    with start_default_fleet() as cluster:
        import mergemesh
        import torch
        from transformers import LlamaConfig, LlamaForCausalLM

        torch.manual_seed(0)
        config = LlamaConfig(
            vocab_size=128, hidden_size=32, intermediate_size=64, num_hidden_layers=2, num_attention_heads=2
        )
        LlamaForCausalLM(config).save_pretrained("original")
        admin = mergemesh.Client()
        team_a, team_b = (mergemesh.Client(token=cluster.create_token(team, "write")) for team in ("team-a", "team-b"))
        admin.create_pool("first", "original", strategy="average")
        team_a.push("first", train_model(load_model("original"), 1e-3).state_dict(), checkpoint=True, wait="fleet")
        yield admin, team_b


def check_first_update(client, checkpoint):
    """Pushes `checkpoint` to `second`, and returns a violation if the served model loses team-a's update."""
    import mergemesh
    import torch
    from safetensors.torch import load_file

    try:
        client.push("second", checkpoint, checkpoint=True, wait="fleet")
    except mergemesh.InvalidInputError as error:
        print("refused:", error)
        return []
    paths = [
        "original/model.safetensors",
        *(client.pull(pool, f"{pool}.safetensors").path for pool in ("first", "second")),
    ]
    base, first, second = (
        torch.cat([tensor.flatten() for _, tensor in sorted(load_file(path).items())]) for path in paths
    )
    fraction = ((second - base) @ (first - base) / (first - base).square().sum()).item()
    print(f"fraction of team-a's update in the served model: {fraction:.3f}")
    return [] if fraction > 0.9 else ["the accepted push cancels team-a's update"]
