//! The output directory of `pull` always has one whole version.

use std::{collections::BTreeMap, fs, io::Read, path::Path, process::Stdio};

use walkdir::WalkDir;

use crate::support::*;

pub type Files = BTreeMap<String, Vec<u8>>;

/// Returns what a loader finds in `directory`: it follows links, and skips hidden names.
pub fn read_visible_files(directory: &Path) -> Files {
    let paths = WalkDir::new(directory).into_iter().map(|entry| entry.unwrap().into_path());
    let read_file = |path: std::path::PathBuf| {
        let name = path.strip_prefix(directory).unwrap().to_str().unwrap().to_owned();
        let is_hidden = name.split('/').any(|part| part.starts_with('.'));
        Some((name, fs::read(path).ok().filter(|_| !is_hidden)?))
    };
    paths.filter_map(read_file).collect()
}

/// Returns the hidden names and the links in `directory`, apart from the records that `pull` keeps.
pub fn list_temporary_files(directory: &Path) -> Vec<String> {
    let entries = WalkDir::new(directory).min_depth(1).into_iter().map(Result::unwrap);
    let names = entries.filter_map(|entry| {
        let name = entry.file_name().to_str().unwrap().to_owned();
        (name.starts_with('.') || entry.path_is_symlink()).then_some(name)
    });
    names.filter(|name| !is_sidecar(name)).collect()
}

/// Returns whether `pull` keeps a hidden file of this name beside its output.
pub fn is_sidecar(name: &str) -> bool {
    name == ".mergemesh-files.json" || name.ends_with(".follow") || name.ends_with(".ids")
}

/// Starts a cluster with the pools `first` and `second`, and returns the files of each.
fn start_cluster() -> (TestCluster, [Files; 2]) {
    let cluster = TestCluster::start();
    let pools = [
        ("first", 1.0, ["chat_template.jinja", "additional_chat_templates/tools.jinja"]),
        ("second", 2.0, ["vocab.txt", "text_tokenizer/vocab.txt"]),
    ];
    let files = pools.map(|(pool, value, names)| {
        let base = cluster.get_path(&format!("{pool}-base"));
        for name in names.into_iter().chain(["config.json"]) {
            fs::create_dir_all(base.join(name).parent().unwrap()).unwrap();
            fs::write(base.join(name), format!("{{\"pool\": \"{pool}\"}}")).unwrap();
        }
        fs::write(base.join("model.safetensors"), create_checkpoint(value)).unwrap();
        cluster.run_json(&format!("pool create {pool} --base {pool}-base --strategy average"));
        cluster.run_json(&format!("pull {pool} --output {pool}"));
        let files = read_visible_files(&cluster.get_path(pool));
        assert!(files.keys().eq(read_visible_files(&base).keys()), "{:?}", files.keys());
        files
    });
    (cluster, files)
}

#[test]
fn pull_deletes_only_the_files_of_an_earlier_pull() {
    let (cluster, [first, mut expected]) = start_cluster();
    let output = cluster.get_path("first");
    for name in ["README.md", "serving_config.json", "prompt.jinja"] {
        fs::write(output.join(name), name).unwrap();
        expected.insert(name.to_owned(), name.into());
    }
    let mut open_model = fs::File::open(output.join("model.safetensors")).unwrap();
    cluster.run_json("pull second --output first");
    assert!(read_visible_files(&output) == expected);
    assert!(!output.join("additional_chat_templates").exists());
    assert_eq!(list_temporary_files(&output), [""; 0]);
    let mut bytes = Vec::new();
    open_model.read_to_end(&mut bytes).unwrap();
    assert!(bytes == first["model.safetensors"]);
}

#[test]
fn pull_refuses_an_output_with_other_files_that_a_loader_reads() {
    let (cluster, _) = start_cluster();
    let output = cluster.get_path("first");
    for name in [
        "adapter_config.json",
        "adapter_model.bin",
        "additional_chat_templates/other.jinja",
        "generation_config.json",
        "model-00001-of-00002.safetensors",
        "model.safetensors.index.json",
        "tokenizer.json",
        // The first pull wrote this one, but not with this content.
        "chat_template.jinja",
    ] {
        fs::write(output.join(name), "the user's").unwrap();
        let expected = read_visible_files(&output);
        let mut command = cluster.build_command("pull second --output first");
        assert_command_fails(&mut command, &format!("loaded: {name};"));
        assert!(read_visible_files(&output) == expected);
        fs::remove_file(output.join(name)).unwrap();
    }
}

#[test]
fn pull_refuses_edited_weights_that_still_have_their_digest() {
    let cluster = TestCluster::start_with_pool();
    let path = cluster.get_path("output/model.safetensors");
    // No inventory lists the weights of an earlier release.
    cluster.run_json("pull chat --output output/model.safetensors");
    fs::remove_file(cluster.get_path("output/.mergemesh-files.json")).unwrap();
    cluster.push_as_team("red", 2.0, "");
    cluster.run_json("pull chat --output output");
    let mut edited = fs::read(&path).unwrap();
    *edited.last_mut().unwrap() ^= 1;
    fs::write(&path, &edited).unwrap();
    let mut command = cluster.build_command("pull chat --output output");
    assert_command_fails(&mut command, "loaded: model.safetensors;");
    assert!(fs::read(&path).unwrap() == edited);
}

#[test]
fn pull_replaces_unedited_weights_of_another_recipe_or_pool() {
    let cluster = TestCluster::start_with_pool();
    cluster.push_as_team("red", 2.0, "");
    cluster.run_json("pull chat --lambda 0.7 --output variant/model.safetensors");
    cluster.run_json("pull chat --output variant");

    cluster.write_checkpoint("other.safetensors", 3.0);
    cluster.run_json("pool create other --base other.safetensors --strategy average");
    // Like an earlier release, this writes no inventory.
    cluster.run_json("pull other --output earlier/other.safetensors");
    let [source, target] =
        ["other", "model"].map(|name| cluster.get_path(&format!("earlier/{name}.safetensors")));
    fs::rename(source, target).unwrap();
    cluster.run_json("pull chat --output earlier");
}

#[test]
fn pulls_a_model_whose_base_has_the_largest_header() {
    let cluster = TestCluster::start();
    let serialize_base = |names: &[String]| {
        serialize_tensors(&Vec::from_iter(names.iter().map(|name| (&**name, &[1][..], &[1.0][..]))))
    };
    let mut names: Vec<_> = (0..16_000).map(|index| format!("{index:0>980}")).collect();
    let header_size = serialize_base(&names).len() - 8 - 4 * names.len();
    for index in 0..(16 << 20) - 8 - header_size {
        names[index % 16_000].push('x');
    }
    fs::write(cluster.get_path("base.safetensors"), serialize_base(&names)).unwrap();
    cluster.run_json("pool create chat --base base.safetensors --strategy average");
    cluster.run_json("pin chat paper");
    for version in ["latest", "paper"] {
        cluster.run_json(&format!("pull chat --version {version} --output {version}"));
    }
}

#[test]
fn a_failed_pull_changes_nothing() {
    let (cluster, [first, _]) = start_cluster();
    for output in ["first", "absent"] {
        let arguments = format!("pull second --version unknown --output {output}");
        assert_command_fails(&mut cluster.build_command(&arguments), "no pin named unknown");
    }
    assert!(read_visible_files(&cluster.get_path("first")) == first);
    assert!(!cluster.get_path("absent").exists());
}

#[test]
fn a_pull_that_cannot_write_its_lockfile_keeps_the_output() {
    let (cluster, [first, _]) = start_cluster();
    for lockfile in ["first/config.json/lock.json", "second"] {
        let arguments =
            format!("pull second --version latest --output first --lockfile {lockfile}");
        assert_command_fails(&mut cluster.build_command(&arguments), "cannot write");
        assert!(read_visible_files(&cluster.get_path("first")) == first, "{lockfile}");
    }
}

#[test]
fn a_pull_that_is_killed_at_any_system_call_leaves_one_whole_version() {
    let (cluster, [first, second]) = start_cluster();
    let (output, mut seen_versions) = (cluster.get_path("first"), [false; 2]);
    for calls in ["rename.*", "link(at)?", "symlink.*", "unlink.*", "rmdir"] {
        for call_number in 1.. {
            let injection = format!("-e inject=/^({calls})$:signal=KILL:when={call_number}");
            let mut command =
                cluster.build_traced_command(&injection, "pull second --output first");
            let is_complete = command.output().unwrap().status.success();
            let files = read_visible_files(&output);
            assert!(files == first || files == second, "{injection}: {:?}", files.keys());
            seen_versions[usize::from(files == second)] |= !is_complete;

            cluster.run_json("pull first --output first");
            assert!(read_visible_files(&output) == first, "{injection}");
            let names = list_temporary_files(&output);
            assert!(names.iter().all(|name| name.ends_with(".partial")), "{injection}: {names:?}");
            if is_complete {
                break;
            }
            assert!(call_number < 100, "{injection} never lets the pull succeed");
        }
    }
    assert_eq!(seen_versions, [true; 2]);
}

#[test]
fn pull_works_on_a_file_system_without_links() {
    let (cluster, [_, second]) = start_cluster();
    let injection = "-e inject=/^(sym)?link(at)?$:error=EPERM";
    run_command(&mut cluster.build_traced_command(injection, "pull second --output first"));
    assert!(read_visible_files(&cluster.get_path("first")) == second);
    assert_eq!(list_temporary_files(&cluster.get_path("first")), [""; 0]);
}

#[test]
fn a_pull_whose_links_fail_leaves_one_whole_version() {
    let (cluster, [first, second]) = start_cluster();
    let run_pull = |injections: &str| {
        let mut command = cluster.build_traced_command(injections, "pull second --output first");
        let is_complete = command.output().unwrap().status.success();
        let files = read_visible_files(&cluster.get_path("first"));
        assert!(
            files == second || !is_complete && files == first,
            "{injections}: {:?}",
            files.keys()
        );
        cluster.run_json("pull first --output first");
        is_complete
    };
    assert!(!run_pull("-e inject=/^symlink(at)?$:error=ENOSPC"));
    // `fs.protected_hardlinks` gives this error for the files of another user.
    let has_completed = (1..100).any(|call_number| {
        run_pull(&format!(
            "-e inject=/^link(at)?$:error=EPERM -e inject=/^rename:signal=KILL:when={call_number}"
        ))
    });
    assert!(has_completed);
}

#[test]
fn concurrent_pulls_into_one_directory_leave_one_whole_version() {
    let (cluster, versions) = start_cluster();
    let start_pull = |index: usize| {
        let arguments = format!("pull {} --output shared", ["first", "second"][index % 2]);
        cluster.build_command(&arguments).stdout(Stdio::null()).spawn().unwrap()
    };
    for mut pull in std::array::from_fn::<_, 8, _>(start_pull) {
        assert!(pull.wait().unwrap().success());
    }
    assert!(versions.contains(&read_visible_files(&cluster.get_path("shared"))));
}

#[test]
fn pull_overwrites_no_file_that_it_did_not_write() {
    let (cluster, [first, _]) = start_cluster();
    let output = cluster.get_path("first");
    for (name, content) in
        [("model.safetensors", create_checkpoint(3.0)), ("config.json", b"{}".to_vec())]
    {
        fs::write(output.join(name), content).unwrap();
        let expected = read_visible_files(&output);
        let mut command = cluster.build_command("pull first --output first");
        assert_command_fails(&mut command, &format!("loaded: {name};"));
        assert!(read_visible_files(&output) == expected);
        fs::write(output.join(name), &first[name]).unwrap();
    }
    // Earlier releases wrote no inventory.
    fs::remove_file(output.join(".mergemesh-files.json")).unwrap();
    cluster.run_json("pull first --output first");
}

#[test]
fn pull_changes_nothing_behind_a_linked_subdirectory() {
    let (cluster, [first, _]) = start_cluster();
    let link_path = cluster.get_path("first/text_tokenizer");
    fs::create_dir(cluster.get_path("elsewhere")).unwrap();
    std::os::unix::fs::symlink(cluster.get_path("elsewhere"), link_path).unwrap();
    let mut command = cluster.build_command("pull second --output first");
    assert_command_fails(&mut command, "\"text_tokenizer\" is a symbolic link");
    assert!(read_visible_files(&cluster.get_path("first")) == first);
    assert!(read_visible_files(&cluster.get_path("elsewhere")).is_empty());
}

#[test]
fn pull_replaces_unlisted_weights_of_a_deleted_pool_and_keeps_a_backup() {
    let cluster = TestCluster::start_with_pool();
    cluster.write_checkpoint("other.safetensors", 3.0);
    cluster.run_json("pool create other --base other.safetensors --strategy average");
    let pulled = cluster.run_json("pull other --output earlier");
    fs::remove_file(cluster.get_path("earlier/.mergemesh-files.json")).unwrap();
    let expected = fs::read(cluster.get_path("earlier/model.safetensors")).unwrap();
    cluster.run_json("pool delete other");
    cluster.run_json("pull chat --output earlier");
    let name = format!("earlier/.unverified-weights-{:.16}", get_text(&pulled["model_hash"]));
    assert!(fs::read(cluster.get_path(&name)).unwrap() == expected);
}
