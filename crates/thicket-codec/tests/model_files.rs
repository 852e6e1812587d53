//! Loading and training of models.

use std::fs;

use thicket_codec::{FormatError, MAX_ARCHIVE_BYTES, Model, TrainError, TrainOptions, train_model};

/// Returns reports in a script that the built-in model was not trained on.
fn generate_greek_messages(indexes: std::ops::Range<usize>) -> Vec<String> {
    let subjects = ["Η ομάδα", "Το φορτηγό", "Η βάρκα"];
    let predicates = ["έφτασε στη βάση", "χρειάζεται νερό", "φεύγει τώρα", "καθυστερεί", "περιμένει στη γέφυρα"];
    indexes.map(|index| format!("{} {index} {}", subjects[index % 3], predicates[index % 5])).collect()
}

fn train_greek_model(options: &TrainOptions<'_>) -> Model {
    train_model(&generate_greek_messages(0..300).iter().map(String::as_str).collect::<Vec<_>>(), options).unwrap()
}

fn measure_bits(model: &Model, messages: &[String]) -> usize {
    let measure_message = |message: &String| {
        let coded = model.encode(message).unwrap();
        assert_eq!(&model.decode(&coded.bytes, coded.bit_count).unwrap(), message);
        coded.bit_count
    };
    messages.iter().map(measure_message).sum()
}

#[test]
fn file_copy_of_the_builtin_model_is_valid_and_codes_identically() {
    let (builtin, directory) = (Model::get_builtin(), tempfile::tempdir().unwrap());
    let path = directory.path().join("copy.model");
    fs::write(&path, builtin.as_bytes()).unwrap();
    let copy = Model::open(&path).unwrap();
    assert_eq!(copy.get_id(), builtin.get_id());
    assert_eq!(copy.encode("Road open"), builtin.encode("Road open"));
    assert!(copy.get_id().to_string().starts_with(&format!("{:08x}", copy.get_id().to_u32())));
}

#[test]
fn overwriting_or_truncating_the_file_does_not_affect_an_open_model() {
    let (original, directory) = (train_greek_model(&TrainOptions::default()), tempfile::tempdir().unwrap());
    let path = directory.path().join("camp.model");
    fs::write(&path, original.as_bytes()).unwrap();
    let (model, text) = (Model::open(&path).unwrap(), &generate_greek_messages(7..8)[0]);
    for contents in [&vec![0x55; original.as_bytes().len()][..], &[]] {
        fs::write(&path, contents).unwrap();
        assert_eq!((model.get_id(), model.encode(text)), (original.get_id(), original.encode(text)));
    }
}

#[test]
fn open_errors_name_the_path_and_the_cause() {
    let directory = tempfile::tempdir().unwrap();
    fs::write(directory.path().join("empty"), "").unwrap();
    for (name, expected) in [("missing", "cannot read"), (".", "not a regular file"), ("empty", "header")] {
        let path = directory.path().join(name);
        let message = Model::open(&path).unwrap_err().to_string();
        assert!(message.contains(expected) && message.contains(path.to_str().unwrap()), "{message}");
    }
}

#[test]
fn rejects_truncated_and_corrupt_files() {
    let mut bytes = Model::get_builtin().as_bytes().to_vec();
    let error = Model::from_bytes(bytes[..1000].to_vec()).unwrap_err();
    assert_eq!(error, FormatError::LengthMismatch { expected_bytes: bytes.len() as u64, actual_bytes: 1000 });
    bytes[1_000_000] ^= 1;
    assert_eq!(Model::from_bytes(bytes).unwrap_err(), FormatError::HashMismatch);
}

#[test]
fn trained_model_codes_a_new_language_in_far_fewer_bits() {
    let model = train_greek_model(&TrainOptions::default());
    let unseen_messages = generate_greek_messages(300..320);
    assert!(measure_bits(&model, &unseen_messages) * 4 < measure_bits(Model::get_builtin(), &unseen_messages));
    assert_ne!(model.get_id(), Model::get_builtin().get_id());
}

#[test]
fn training_gives_the_same_model_on_every_machine() {
    assert_eq!(train_greek_model(&TrainOptions::default()).get_id().to_u32(), 0x0bf9_0b86);
}

#[test]
fn count_table_stays_within_max_table_bytes() {
    let measure_size =
        |max_table_bytes| train_greek_model(&TrainOptions { max_table_bytes, ..Default::default() }).as_bytes().len();
    assert!((265_000..=266_000).contains(&(measure_size(266_000) - measure_size(0))));
}

#[test]
fn rejects_archives_outside_the_size_limits() {
    let options = TrainOptions::default();
    assert_eq!(train_model(&["hello"], &options).unwrap_err(), TrainError::TooFewMessages { message_count: 1 });
    let error = train_model(&vec!["a".repeat(1000).as_str(); MAX_ARCHIVE_BYTES / 1000 + 1], &options).unwrap_err();
    assert_eq!(error, TrainError::ArchiveTooLarge { byte_count: MAX_ARCHIVE_BYTES + 1000 });
}
