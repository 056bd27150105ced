"""Train distilgpt2 in three rounds, remove a harmful delta, and ship a version by its score.

    pip install ./python torch transformers peft
    mergemesh cluster up --nodes 3 --data-dir cluster    # in another shell
    source cluster/cluster.env
    python examples/train_in_rounds.py --cluster-key-file cluster/cluster.key

One process acts as the lead, the teams and the release job, each with its own token. It creates the
pools round-1 to round-3, so each run needs a new cluster.
"""

import argparse
import itertools
import os
import random
import subprocess
import tempfile
from pathlib import Path

import peft
import torch
from transformers import AutoModelForCausalLM, AutoTokenizer
from transformers.utils import logging

import mergemesh

BASE_MODEL = "distilbert/distilgpt2"
ROUND_COUNT = 3
STEP_COUNT = 4
BATCH_SIZE = 4

# Replace the data, `train_adapter` and `compute_loss` with your own.
TEMPLATES = {
    "weather": "Forecast for {city}: rain on {day}, with a high of {number} degrees.",
    "rail": "The {day} train to {city} departs from platform {number}.",
    "hotels": "Booking in {city}: room {number} is reserved until {day}.",
}
CITIES = ["Oslo", "Lima", "Cairo", "Perth", "Quito", "Seoul"]
DAYS = ["Monday", "Tuesday", "Friday", "Sunday"]
HELD_OUT_COUNT = 4


def generate_sentences(team: str) -> list[str]:
    """Return distinct sentences in a fixed order. The first `HELD_OUT_COUNT` are held out."""
    rows = random.Random(team).sample(list(itertools.product(CITIES, DAYS, range(1, 30))), 200)
    return [TEMPLATES[team].format(city=city, day=day, number=number) for city, day, number in rows]


def tokenize_sentences(directory: Path, sentences: list[str]) -> dict[str, torch.Tensor]:
    tokenizer = AutoTokenizer.from_pretrained(directory)
    tokenizer.pad_token = tokenizer.eos_token
    batch = tokenizer(sentences, padding=True, return_tensors="pt")
    return {**batch, "labels": batch.input_ids.masked_fill(batch.attention_mask == 0, -100)}


def train_adapter(start_directory: Path, team: str, learning_rate: float = 3e-3) -> peft.PeftModel:
    sentences = random.sample(generate_sentences(team)[HELD_OUT_COUNT:], BATCH_SIZE)
    batch = tokenize_sentences(start_directory, sentences)
    config = peft.LoraConfig(r=4, lora_alpha=16, target_modules=["c_attn"], fan_in_fan_out=True)
    start_model = AutoModelForCausalLM.from_pretrained(start_directory, dtype="float32")
    model = peft.PeftModel(start_model, config)
    optimizer = torch.optim.AdamW(model.parameters(), lr=learning_rate)
    for _ in range(STEP_COUNT):
        optimizer.zero_grad()
        model(**batch).loss.backward()
        optimizer.step()
    return model


def compute_loss(directory: Path) -> float:
    """Return the loss of the model in `directory` on the held-out sentences of all teams."""
    sentences = [text for team in TEMPLATES for text in generate_sentences(team)[:HELD_OUT_COUNT]]
    model = AutoModelForCausalLM.from_pretrained(directory, dtype="float32")
    with torch.no_grad():
        return float(model(**tokenize_sentences(directory, sentences)).loss)


def create_client(
    url: str, cluster_key_file: Path, team: str, subject: str, role: str = "write"
) -> mergemesh.Client:
    command = ["mergemesh", "token", "create", f"--cluster-key-file={cluster_key_file}"]
    command += [f"--team={team}", f"--subject={subject}", f"--role={role}"]
    return mergemesh.Client(url, subprocess.check_output(command, text=True).strip())


def evaluate_latest(client: mergemesh.Client, pool: str, directory: Path) -> str:
    """Pull `latest` into `directory`, annotate it with its loss, and return its digest."""
    set_digest = client.pull(pool, directory).set_digest
    loss = compute_loss(directory)
    client.annotate(pool, set_digest, {"loss": loss}, message="held-out evaluation")
    print(f"{pool} {set_digest[:12]}: loss {loss:.3f}")
    return set_digest


def run_example(urls: list[str], cluster_key_file: Path, directory: Path) -> None:
    random.seed(0)
    torch.manual_seed(0)
    lead = create_client(urls[0], cluster_key_file, "lab", "lead", role="admin")
    release = create_client(urls[0], cluster_key_file, "release", "release-job")
    teams = {team: create_client(urls[1], cluster_key_file, team, "trainer") for team in TEMPLATES}

    base_directory, start_directory, model_directory = (
        directory / name for name in ("base", "start", "model")
    )
    base_model = AutoModelForCausalLM.from_pretrained(BASE_MODEL, dtype="bfloat16")
    base_model.save_pretrained(base_directory)
    AutoTokenizer.from_pretrained(BASE_MODEL).save_pretrained(base_directory)
    pool = "round-1"
    lead.create_pool(pool, base_directory, strategy="average")
    evaluate_latest(release, pool, model_directory)

    # 1. Each team trains from the round's base. A fold makes their average the next round's base.
    for number in range(1, ROUND_COUNT + 1):
        if number > 1:
            source, pool = pool, f"round-{number}"
            lead.fork_pool(source, pool, fold=True, wait="fleet", message=f"start round {number}")
        lead.pull(pool, start_directory)
        for team, client in teams.items():
            adapter = train_adapter(start_directory, team)
            client.push(pool, adapter, slot="main", wait="fleet", message=f"round {number}")
        evaluate_latest(release, pool, model_directory)

    # 2. A run diverges, and reaches production without an evaluation.
    adapter = train_adapter(start_directory, "rail", learning_rate=0.3)
    teams["rail"].push(pool, adapter, slot="sweep", wait="fleet", message="learning rate 0.3")
    release.promote(pool, "production", message="weekly release")

    # 3. `blame` scores production without each contribution. One call removes the most harmful.
    blame = lead.blame(pool, compute_loss, version="production", work_directory=directory)
    worst = blame.ranking[0]
    (harmful_id,) = worst.contribution_ids
    print(f"blame: loss {blame.score:.3f}, and {worst.score:.3f} without {harmful_id[:12]}")
    lead.retract(pool, harmful_id, update_channels=True, wait="fleet", message="found by blame")

    # 4. From now on, a team can promote only a version whose recorded loss is at most 3.
    lead.set_policy(pool, require="loss<=3", message="no release without an evaluation")
    adapter = train_adapter(start_directory, "rail")
    teams["rail"].push(pool, adapter, slot="sweep", wait="fleet", message="learning rate 0.003")
    try:
        release.promote(pool, "production")
    except mergemesh.AuthenticationError as error:
        print(f"refused: {error.message}")
    set_digest = evaluate_latest(release, pool, model_directory)
    release.promote(pool, "production", version=set_digest, message="evaluated release")

    # 5. Any node lists who did what, also one that took none of these writes.
    auditor = create_client(urls[2], cluster_key_file, "lab", "auditor", role="read")
    for write in reversed(list(auditor.list_writes(pool))):
        actor = f"{write.team}/{write.subject}"
        print(f"{write.action:10}  {actor:19}  {write.description}: {write.message}")


def main() -> None:
    parser = argparse.ArgumentParser()
    parser.add_argument("--cluster-key-file", type=Path, required=True)
    arguments = parser.parse_args()
    logging.disable_progress_bar()
    urls = os.environ["MERGEMESH_URL"].split(",")
    with tempfile.TemporaryDirectory() as directory:
        run_example(urls, arguments.cluster_key_file, Path(directory))


if __name__ == "__main__":
    main()
