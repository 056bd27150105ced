"""A three-node fleet, a small Llama model and a `Trainer` job."""

from client_support import *


@contextlib.contextmanager
def start_default_fleet():
    """Yields a cluster that this process's mergemesh and Hub clients use by default, and enters its directory."""
    with Cluster(3, node_flags=["--whole-fleet-start"]) as cluster:
        start_cluster(cluster)
        os.chdir(cluster.directory)
        os.environ.update(create_environment(cluster, [0]), HF_ENDPOINT=get_url(0), HF_TOKEN=cluster.token)
        os.environ["HF_HOME"] = str(cluster.directory / "hub")
        yield cluster


@contextlib.contextmanager
def start_training_fleet():
    """Yields the cluster and an admin's client. The directory `original` has the base model."""
    with start_default_fleet() as cluster:
        import mergemesh
        import torch
        import transformers

        transformers.logging.set_verbosity_error()
        transformers.logging.disable_progress_bar()
        torch.manual_seed(0)
        torch.set_num_threads(2)
        config = transformers.LlamaConfig(
            vocab_size=512, hidden_size=128, intermediate_size=256, num_hidden_layers=2, num_attention_heads=2
        )
        transformers.LlamaForCausalLM(config).save_pretrained("original")
        yield cluster, mergemesh.Client()


def create_team_client(cluster, team):
    import mergemesh

    return mergemesh.Client(token=cluster.create_token(team, "write"))


def load_model(path, **options):
    import transformers

    return transformers.AutoModelForCausalLM.from_pretrained(path, **options)


def run_trainer(model, output_directory, callbacks, step_count, data_seed, is_resumed=False, learning_rate=1e-3):
    """Trains until `step_count`, and saves a checkpoint every 2 steps."""
    import torch
    import transformers

    rows = torch.randint(0, 512, (64, 16), generator=torch.Generator().manual_seed(data_seed)).tolist()
    arguments = transformers.TrainingArguments(
        output_directory,
        max_steps=step_count,
        save_steps=2,
        learning_rate=learning_rate,
        lr_scheduler_type="constant",
        report_to="none",
        logging_strategy="no",
        disable_tqdm=True,
        use_cpu=True,
    )
    dataset = [{"input_ids": row, "labels": row} for row in rows]
    trainer = transformers.Trainer(model, arguments, train_dataset=dataset, callbacks=callbacks)
    trainer.remove_callback(transformers.PrinterCallback)
    trainer.train(resume_from_checkpoint=is_resumed or None)
    return model


def load_vector(directory):
    import torch
    from safetensors.torch import load_file

    tensors = load_file(f"{directory}/model.safetensors")
    return torch.cat([tensors[name].flatten().double() for name in sorted(tensors)])


def fit_coefficients(client, pool, *directories):
    """Regresses the served model's delta on the deltas of the models in `directories`."""
    import torch

    client.pull(pool, "served")
    served, *deltas = (load_vector(it) - load_vector("original") for it in ("served", *directories))
    return torch.linalg.lstsq(torch.stack(deltas, 1), served[:, None]).solution.flatten().tolist()
