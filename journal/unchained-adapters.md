# Adapters are not chained

## Problem

A successor should cost at most 1.3 times its entropy given its predecessor. In `train-local` a BF16 adapter of rank 64 is sent as 30 MB for an entropy of 21.
Real adapters take [1.1 to 1.4 times in F32, and 1.4 to 3.0 times in BF16](../docs/internals/encodings.md#successive-checkpoints). **That target is missed**, and the format is unchanged.

## Sizes

The generated factors have the harness's deviations, and steps of 0.1 and 0.3 of the left one's. The real ones are those of the manual. "Chained" is the size of the factors when they are pushed
as a checkpoint whose base is the previous factors, so it is the existing coder's. "Best alone" is the entropy of the sign, the exponent and 1 more bit, for each factor, plus the other bits.

| Factors | Sent | Best alone | Chained | Entropy given the predecessor |
|---|---|---|---|---|
| Generated, step 0.1, bits an element | 10.7 | 10.5 | 6.5 | 5.9 |
| Generated, step 0.3 | 10.7 | 10.5 | 8.4 | 7.6 |
| Real F32, 20 steps, MB | 16.5 | 16.0 | 15.2 | 14.7 |
| Real F32, 1 step | 16.5 | 16.0 | 12.5 | 11.9 |
| Real BF16, 20 steps | 6.7 | 6.3 | 5.7 | 5.0 |
| Real BF16, 1 step | 6.7 | 6.3 | 2.4 | 2.2 |

So only a chain meets the target, at 1.04 to 1.15. In `train-local` it would save about 1 MB of the mean push's 15, and so about 3% of a link's bytes, half of which are patches.

## Options

None was built. Times are estimates from counts, and from one run on a busy machine.

| Option | Verdict |
|---|---|
| Better models of exponents and signs, and a frame boundary between the factors | It gains 2 to 7%, and meets the target for no further input but BF16 factors 20 steps apart |
| Residuals against the reference's stored factors | **Unsafe.** A payload's id does not determine its factors: doubling one and halving the scale gives the same id, and so does an upload of the elements. Two uploads across a partition leave both forms, and a repair may change a node's form. A node with the other form would hold a successor that it can't decode, and no peer would have a rebased one |
| A reference that names stored bytes | A node would hold two files of one payload. Transfer, repair, eviction and replica counts all assume one |
| Chaining only the upload, with a rebase on the entry node | It meets the target for the client's link, and saves nothing on the 15 others |
| Solving for the previous factors from `r` rows and `r` columns of the canonical product, given an `r` by `r` block of one factor | Safe, but each link takes `2r²(m + n)` products beside the expansion's `rmn`. That is 19% for each link at rank 64 in `train-local`, whose chains reach 8 links |
| The same as the definition, with the stored factors as a fast path, and exceptions where the two differ | Safe, and the design to build if adapters come to dominate. Each verifier must solve once, or a payload could be readable only through the fast path. A link's dense bitmaps still add about 5% to an expansion of rank 64. The first 16 rows of the real left factors have condition numbers up to 150,000, so it needs pivoting too |

For rank 64, the last option saves 0.2 to 0.4 s of a link. It adds about as much to the client and the verifiers, which are on the critical path, and 20 to 40% to that adapter's part of every stripe.

## Wrong guesses

- I expected the byte planes of BF16 factors, which are stored as F32, to be well above their entropy. They are 2% above it, and 7% for the real ones.
- I expected real adapters to resemble the generated ones. PEFT saves F32 by default, whose low bits are noise, so a successor that is 9 or 20 steps away already meets the target.
