//! Base-2 exponential, logarithm and logistic function in fixed point. The tables are computed with integers too.

/// Number of fractional bits of activations and logits.
pub(crate) const FRACTION_BITS: u32 = 10;
pub(crate) const ONE: i32 = 1 << FRACTION_BITS;

/// `EXP2_TABLE[i]` is `2^(30 - i / 1024)`.
static EXP2_TABLE: [u32; 1024] = {
    let mut ratio = 1u128 << 59;
    let mut index = 0;
    while index < FRACTION_BITS as usize {
        ratio = (ratio << 60).isqrt();
        index += 1;
    }
    let (mut table, mut value, mut index) = ([0; 1024], 1u128 << 60, 0);
    while index < table.len() {
        table[index] = (value >> 30) as u32;
        value = (value * ratio) >> 60;
        index += 1;
    }
    table
};

/// `LOG2_TABLE[i]` is `1024 * log2(1 + i / 1024)`, found one bit at a time by squaring.
static LOG2_TABLE: [u16; 1024] = {
    let (mut table, mut index) = ([0; 1024], 0);
    while index < table.len() {
        let (mut value, mut bit_index) = ((1024 + index as u64) << 20, 0);
        while bit_index < FRACTION_BITS {
            value = (value * value) >> 30;
            let bit = value >> 31;
            table[index] = table[index] * 2 + bit as u16;
            value >>= bit;
            bit_index += 1;
        }
        index += 1;
    }
    table
};

/// The logistic function at the midpoints of 4,096 equal steps from -16 to 16.
static SIGMOID_TABLE: [i32; 4096] = {
    let (mut table, mut index) = ([0; 4096], 0);
    while index < 2048 {
        let power = compute_negative_exp2(index as u32 * 8 + 4) as u64;
        let tail = ((power << 17) / ((1 << 30) + power)).div_ceil(2);
        table[2047 - index] = tail as i32;
        table[2048 + index] = (65_536 - tail) as i32;
        index += 1;
    }
    table
};

/// Returns `2^(30 - exponent / 1024)`.
pub(crate) const fn compute_negative_exp2(exponent: u32) -> u32 {
    EXP2_TABLE[exponent as usize % 1024].unbounded_shr(exponent >> FRACTION_BITS)
}

/// Returns `1024 * log2(value)`, and 0 for a `value` of 0.
pub(crate) fn compute_log2(value: u64) -> i32 {
    let exponent = value.max(1).ilog2();
    let mantissa = (value << (63 - exponent) >> (63 - FRACTION_BITS)) as usize % 1024;
    exponent as i32 * ONE + i32::from(LOG2_TABLE[mantissa])
}

/// Returns `65536 / (1 + 2^(-logit / 1024))`, clamped to `1..=65535`.
pub(crate) fn compute_sigmoid(logit: i32) -> i32 {
    SIGMOID_TABLE[((logit >> 3).clamp(-2048, 2047) + 2048) as usize]
}

/// Returns `value / 2^shift`, with halves rounded up.
pub(crate) fn shift_rounded(value: i64, shift: u32) -> i64 {
    (value + (1 << (shift - 1))) >> shift
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn functions_match_floating_point() {
        for value in 1..40_000 {
            let real = f64::from(value) / 1024.0;
            assert!((f64::from(compute_negative_exp2(value as u32)) - (30.0 - real).exp2()).abs() <= 1.0);
            assert!((f64::from(compute_log2(value as u64)) - 1024.0 * f64::from(value).log2()).abs() < 2.5);
            assert!((f64::from(compute_sigmoid(value)) / 65_536.0 - 1.0 / (1.0 + (-real).exp2())).abs() < 1e-3);
        }
    }

    #[test]
    fn sigmoid_is_never_zero_or_one() {
        assert_eq!((compute_sigmoid(i32::MIN), compute_sigmoid(i32::MAX)), (1, 65_535));
        assert!(SIGMOID_TABLE.is_sorted());
    }
}
