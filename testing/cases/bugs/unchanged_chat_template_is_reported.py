"""`push` reports an unchanged chat template as `not adopted`, with the same text as a changed one.

Promise: checkpoints.md (`push` "lists any other difference, such as a chat template, as `not adopted`").
Trigger: the base has its template in tokenizer_config.json, as SmolLM2 and other models from before transformers 5 do.
The checkpoint has the same tokenizer, which transformers 5 saves with chat_template.jinja, as every `Trainer` does.
Expected: no report about the template unless it has changed.
With the bug: every push warns that "chat_template" differs. A team that has changed the template gets the same lines,
so the warning carries no information.
`--control` saves the base with transformers 5 too.
"""

import warnings

from training_support import *


def run_test(is_control):
    with start_training_fleet() as (_, admin):
        import tokenizers
        import transformers

        warnings.simplefilter("ignore")
        backend = tokenizers.Tokenizer(tokenizers.models.WordLevel({"unknown": 0, "word": 1}, unk_token="unknown"))
        tokenizer = transformers.PreTrainedTokenizerFast(tokenizer_object=backend, chat_template="{{ messages }}")
        tokenizer.save_pretrained("original", save_jinja_files=is_control)
        admin.create_pool("chat", "original", strategy="average")
        reports = []
        for index, template in enumerate([tokenizer.chat_template, "{{ messages[0] }}"]):
            run_trainer(load_model("original"), f"output-{index}", [], 2, index)
            checkpoint, tokenizer.chat_template = f"output-{index}/checkpoint-2", template
            tokenizer.save_pretrained(checkpoint)
            differences = admin.push("chat", checkpoint, checkpoint=True, slot="run").file_differences
            lines = [f"{it.file}: {it.description}" for it in differences]
            reports.append([line for line in lines if "chat_template" in line])
        print("unchanged:", reports[0], "\nchanged:  ", reports[1])
        assert reports[1], "a changed template is not reported"
        return ["an unchanged template is reported as a difference"] if reports[0] else []


run_script(run_test)
