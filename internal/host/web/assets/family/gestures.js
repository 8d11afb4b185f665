// Tells a new gesture from the second half of a double one, wherever the first half was. That may have closed a sheet, or moved the tiles.

// A press repeats the one before if it comes within so many milliseconds, on the same element or within so many pixels.
const [bounce, reach] = [500, 24];

/** @type {MouseEvent | undefined} */
let last;
let repeats = false;

/** @param {MouseEvent} one @param {MouseEvent} other */
const isNear = (one, other) => one.type === "pointerdown" && Math.hypot(one.pageX - other.pageX, one.pageY - other.pageY) <= reach;

/** @param {MouseEvent} event */
function note(event) {
  repeats = event.type === last?.type && event.timeStamp - last.timeStamp <= bounce && (event.target === last.target || isNear(event, last));
  last = event;
}

addEventListener("pointerdown", note, true);
// A key's click has no detail. Enter in a field clicks its button.
addEventListener("click", (event) => event.detail || note(event), true);
// What has been typed since is meant.
addEventListener("beforeinput", () => (last = undefined), true);

// isRepeat tells whether the present press is such a second half.
export const isRepeat = () => repeats;

// once has a control ignore the click of one.
/** @template {HTMLElement} E @param {E} control */
export function once(control) {
  const ignore = (/** @type {Event} */ event) => {
    if (!repeats) return;
    event.preventDefault();
    event.stopImmediatePropagation();
  };
  control.addEventListener("click", ignore, true);
  return control;
}
