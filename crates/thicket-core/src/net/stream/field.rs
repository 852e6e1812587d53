//! Arithmetic in GF(2^8), modulo `x^8 + x^4 + x^3 + x^2 + 1`. A symbol is a vector of four elements, and a sum is an XOR.

/// The polynomial without its highest term.
const POLYNOMIAL: u32 = 0x1d;
/// The number of elements other than 0.
const ORDER: usize = 255;

/// The powers of `x`, twice over so that a sum of two exponents is an index, and the exponent of each element.
static TABLES: ([u8; 2 * ORDER], [u8; ORDER + 1]) = {
    let (mut powers, mut exponents, mut exponent, mut power) = ([0; 2 * ORDER], [0; ORDER + 1], 0, 1);
    while exponent < ORDER {
        (powers[exponent], powers[exponent + ORDER]) = (power as u8, power as u8);
        exponents[power as usize] = exponent as u8;
        (exponent, power) = (exponent + 1, multiply_symbol_by_x(power));
    }
    (powers, exponents)
};

const fn multiply_symbol_by_x(symbol: u32) -> u32 {
    ((symbol & 0x7f7f_7f7f) << 1) ^ ((symbol >> 7 & 0x0101_0101) * POLYNOMIAL)
}

pub fn multiply_elements(left: u8, right: u8) -> u8 {
    let (powers, exponents) = &TABLES;
    let [left_exponent, right_exponent] = [left, right].map(|element| usize::from(exponents[usize::from(element)]));
    if left == 0 || right == 0 { 0 } else { powers[left_exponent + right_exponent] }
}

/// `element` must not be 0.
pub fn invert_element(element: u8) -> u8 {
    let (powers, exponents) = &TABLES;
    powers[ORDER - usize::from(exponents[usize::from(element)])]
}

pub fn multiply_symbol(symbol: u32, coefficient: u8) -> u32 {
    u32::from_be_bytes(symbol.to_be_bytes().map(|element| multiply_elements(element, coefficient)))
}

/// Returns the sum of the products of `terms`, each a symbol and its coefficient, at the cost of one XOR for each.
pub fn combine_symbols(terms: impl Iterator<Item = (u32, u8)>) -> u32 {
    let mut sums = [0; ORDER + 1];
    terms.for_each(|(symbol, coefficient)| sums[usize::from(coefficient)] ^= symbol);
    // Horner's method, from the highest bit of the coefficients down.
    (0..u8::BITS).rev().fold(0, |total, bit| {
        let (lower, upper) = sums[..2 << bit].split_at_mut(1 << bit);
        lower.iter_mut().zip(&*upper).for_each(|(lower, upper)| *lower ^= upper);
        upper.iter().fold(multiply_symbol_by_x(total), |total, sum| total ^ sum)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_element_times_its_inverse_is_one() {
        (1..=u8::MAX).for_each(|element| assert_eq!(multiply_elements(element, invert_element(element)), 1));
    }

    #[test]
    fn combination_equals_sum_of_products() {
        let terms = (0..=u8::MAX).map(|coefficient| (0x9e37_79b9u32.wrapping_mul(coefficient.into()), coefficient));
        let expected = terms.clone().fold(0, |sum, (symbol, coefficient)| sum ^ multiply_symbol(symbol, coefficient));
        assert_eq!(combine_symbols(terms), expected);
    }
}
