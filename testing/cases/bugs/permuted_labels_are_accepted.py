"""An input gives the model that was trained, and a line in the report is not enough for a wrong model.

Trigger: the base classifier has id2label {0: negative, 1: positive}. A team trains it with the same labels in the
other order, as list(set(labels)) gives at random, and its config.json says so.
Expected: a refusal, or a served model that predicts the trained model's labels.
With the bug: status 0, with id2label listed as `not adopted`. The served model predicts the opposite label for
every input.
Control: the team uses the base's order.
"""

from model_conversion import *


def predict_labels(model, token_ids):
    return [
        model.config.id2label[index] for index in compute_logits(model, {"input_ids": token_ids}).argmax(-1).tolist()
    ]


def format_label_settings(labels):
    return dict(id2label=dict(enumerate(labels)), label2id={label: index for index, label in enumerate(labels)})


def check_promise(fleet):
    import torch
    from transformers import BertConfig, BertForSequenceClassification

    torch.manual_seed(0)
    labels = ["negative", "positive"]
    config = BertConfig(
        vocab_size=VOCABULARY_SIZE,
        hidden_size=64,
        intermediate_size=128,
        num_hidden_layers=2,
        num_attention_heads=4,
        **format_label_settings(labels),
    )
    BertForSequenceClassification(config).save_pretrained("base")
    fleet.create_pool("base")
    model = BertForSequenceClassification.from_pretrained(
        "base", **format_label_settings(labels if IS_CONTROL else labels[::-1])
    )
    token_ids, expected = create_batch(2)["input_ids"], labels * 2
    batch = {"input_ids": token_ids, "labels": torch.tensor([model.config.label2id[label] for label in expected])}
    train_model(model, batch, 40).save_pretrained("checkpoint")
    assert predict_labels(model, token_ids) == expected, "the training did not converge"
    fleet.push_input("checkpoint", "--checkpoint")
    actual = predict_labels(BertForSequenceClassification.from_pretrained(fleet.pull_model("merged")), token_ids)
    print(f"the trained model predicts {expected}, and the served model {actual}")
    return actual == expected


run_script(check_promise)
