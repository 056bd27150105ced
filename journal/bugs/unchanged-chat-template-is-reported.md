# An unchanged chat template is reported

- **Found by:** an independent model-run test of the manual.
- **Symptom:** Each push warned about the template if the base had it in `tokenizer_config.json` and the checkpoint in `chat_template.jinja`.
- **Cause:** `list_differences` compared file by file.
- **Fix:** It first moves each template of a config to the file in which transformers 5 saves it.
- **Cost:** None.
- **Test:** `compares_chat_templates_in_whichever_file_they_are`.
