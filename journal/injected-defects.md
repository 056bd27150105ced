# Injection points for the deliberate defects

The defects were 13 substitutions in a copy of the source, each anchored on a name or an expression. A rename broke them, and
only a separate release build, which `scripts/test` does not run, showed whether the inserted code still compiled.

| Option | Why not, or why |
|---|---|
| Keep the patches, and build them in `scripts/test` | A second build of the product, and a rename still breaks them. |
| `#[cfg(feature = "defects")]` at each point | Each crate with a point needs the feature, and an ordinary `cargo check` does not see the code. |
| A failpoint library | It supplies the switch, which is 10 lines, but not the bodies. Its macros also hide them from an ordinary build. |
| A condition that is the constant `false` without the feature | Chosen. Every build type-checks the points and the bodies, so `scripts/test` needs no further build. |

Only the last was built. It relies on the compiler to remove dead code, so a test searches the workspace's binary for the
defects' names. The compiler cannot notice a deleted point: a body without a caller is a warning, and another test requires
a use of each defect in `crates/`. Whether a defect still has its effect shows only in `mergemesh-faults defects`.
