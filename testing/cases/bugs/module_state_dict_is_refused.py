"""Push takes a state dict, which is one contribution with its saved checkpoint, and the weights of
sentence-transformers modules are merged. Needs sentence-transformers and the mergemesh package.

Trigger: the state dict of a SentenceTransformer with a Dense module. The control's model has no Dense module.
Expected: the state dict gets the id of the saved checkpoint.
With the bug: it is refused, since "the base model has no tensors for 2.linear.weight", with the advice to create
another pool.
"""

from model_conversion import *


def check_promise(fleet):
    import mergemesh
    from sentence_transformers import SentenceTransformer
    from sentence_transformers.sentence_transformer.modules import Dense, Pooling

    SentenceTransformer(
        modules=[create_sentence_encoder(), Pooling(64), *([] if IS_CONTROL else [Dense(64, 32)])]
    ).save("base")
    model = perturb_parameters(SentenceTransformer("base"))
    model.save("checkpoint")

    fleet.create_pool("base")
    expected_id = fleet.run_setup("push", "pool", "checkpoint", "--checkpoint", team="team-a")["contribution_id"]
    try:
        return fleet.create_client().push("pool", model.state_dict(), checkpoint=True).contribution_id == expected_id
    except mergemesh.InvalidInputError as error:
        print(f"refused: {error}")
        return False


run_script(check_promise)
