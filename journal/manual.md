# The order of the manual

## The problem

The manual had grown to about 60,000 words in 32 pages of one directory. Each bug fix had added a sentence to the page that was nearest, so a page mixed the first command that a user needs with the rule for
a partition during an upgrade. Following a model was filed under "Patches", and training from a merge under "Governing a pool". No test ran a command of the manual, or checked a link.

## Options

| Option | Result |
|---|---|
| Shorten each topic page | Rejected. The exact rules are true, promises.md relies on them, and a user who meets one must be able to look it up |
| Task pages in front of the topic pages, which become the reference | Chosen. Start, guides and operations have about 10,000 words, and the topic pages lost their examples and procedures |
| Example scripts that the pages include | Rejected. The manual has no build step, so a page would have a copy that can drift |
| Tests that extract the pages' code blocks | Chosen. The assertions are in the tests, between two headings, so a page has only what a reader types |

## What the tests needed

- **One interpreter.** Importing transformers takes 7 s, so Python blocks run inside pytest. `blame` and the scoring guide start `evaluate.py` once for each model, so they get a substitute without that import, and the real script runs once.
- **No download.** transformers prefers a local directory to a Hub repository. So the first page runs unchanged beside a tiny GPT-2 in a directory named `distilbert/distilgpt2`.
- **One URL.** A client leaves a node that is silent for 1 s. On a loaded machine it could then read from a node that lacks the previous write. The fleets had 3 nodes until [an entry node stored its own write](bugs/entry-node-lacks-own-write.md).
- **A model that is not too small.** With one layer of width 16, the push of `step-2000` was refused as trained from a merge. The lineage sample skips tensors of under 4,096 elements, which left only
  the untrained embedding, where all runs learn the same. Four layers of width 32 pass with the three seeds that were tried, and so does distilgpt2.

Running the pages corrected the text in one place that the old manual had wrong: `fleet remove` refuses not only a node that answers, but any that is not yet marked down.

The first page and seven of the guides were also run once with the real distilgpt2 and the real `evaluate.py`, and passed.

The commands that need root, other machines, an image build or a vLLM server are marked `untested`.

## The command reference

The written flag tables repeated the help, and had drifted from it: `fleet finalize` was missing, and so were most commands' flags. A unit test of `crates/cli` now renders `docs/reference/commands.md` from clap's definitions, and fails
if the file differs. Parsing the output of `--help` would depend on its two layouts, and would repeat the global options for each of the 40 commands. The test also requires a description of every argument, which about forty lacked.
`cli.md` keeps what no single flag explains: exit statuses, failover, roles and what `pull` does to a directory.
