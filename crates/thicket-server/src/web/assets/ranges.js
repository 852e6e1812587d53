// Sets of ranges on one axis.

/**
 * Returns the union of `ranges` and `added`, as disjoint ranges. An empty `added` changes nothing.
 * @param {PixelRange[]} ranges
 * @param {PixelRange} added
 */
export function addRange(ranges, added) {
  if (added.start >= added.end) return ranges;
  const overlapping = [added, ...ranges.filter(({ start, end }) => start <= added.end && added.start <= end)];
  const merged = {
    start: Math.min(...overlapping.map(({ start }) => start)),
    end: Math.max(...overlapping.map(({ end }) => end)),
  };
  return [...ranges.filter((range) => !overlapping.includes(range)), merged];
}

/**
 * Returns the first position from `position` on that none of the disjoint `ranges` covers.
 * @param {PixelRange[]} ranges
 * @param {number} position
 */
export function findFirstUncovered(ranges, position) {
  return ranges.find(({ start, end }) => start <= position && position < end)?.end ?? position;
}
