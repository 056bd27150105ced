"""Inputs that were right keep their ids, and ordinary inputs need no --force (CHANGELOG.md).

Trigger: the pool's base is a NER model. A team trains its encoder under a sentiment head, and pushes only the
encoder, whose config has the labels of that head. No output of the base's head changes its meaning.
Expected: the push is accepted, as on the release 1060378. The base's head is listed as missing.
With the bug: "the input has another architecture than the base", because of id2label. The same for a base without a
head.
Control: the team does not name its labels.
"""

from model_conversion import *


def check_promise(fleet):
    from transformers import BertConfig, BertForSequenceClassification, BertForTokenClassification, BertModel

    sizes = dict(hidden_size=32, intermediate_size=64, num_hidden_layers=2, num_attention_heads=2)
    config = BertConfig(vocab_size=VOCABULARY_SIZE, id2label={0: "O", 1: "PER"}, **sizes)
    BertForTokenClassification(config).save_pretrained("base")
    fleet.create_pool("base")
    labels = {0: "LABEL_0", 1: "LABEL_1"} if IS_CONTROL else {0: "negative", 1: "positive"}
    model = perturb_parameters(BertForSequenceClassification.from_pretrained("base", id2label=labels))
    model.bert.pooler = None
    model.bert.save_pretrained("encoder")
    fleet.push_input("encoder", "--checkpoint")
    paths = "base", "encoder", fleet.pull_model("served")
    models = (BertModel.from_pretrained(path, add_pooling_layer=False) for path in paths)
    return compare_outputs(*map(flatten_weights, models), subject="weights")


run_script(check_promise, is_refusal_allowed=False)
