// Shows a cue's data as a product card on the player's page. All of it stays text.

/** A field is a text, a number, or a text for each language. @param {unknown} value @param {string} language */
function selectText(value, language) {
  const { [language]: translation, original } = Object(value);
  return String([value, translation, original].find((text) => ['string', 'number'].includes(typeof text)) ?? '');
}

/** Any other scheme could run a script. @param {string} text */
function parseWebUrl(text) {
  return /^https?:\/\//i.test(text) ? text : '';
}

/** Returns null for data without a title, which removes the card. @param {unknown} data @param {string} language */
export function describeProduct(data, language) {
  const [title, price, text, url, image] = ['title', 'price', 'text', 'url', 'image'].map((key) => selectText(Object(data)[key], language));
  return title ? { title, price, text, url: parseWebUrl(url), image: parseWebUrl(image) } : null;
}

export class ProductCard {
  #element;
  #shownKey = '';

  /** @param {HTMLAnchorElement} element */
  constructor(element) {
    this.#element = element;
  }

  /** @param {unknown} data @param {string} language */
  showData(data, language) {
    const product = describeProduct(data, language);
    const key = JSON.stringify(product);
    if (key === this.#shownKey) return;
    this.#shownKey = key;
    this.#element.hidden = !product;
    if (!product) return;
    const { title, price, text, url, image } = product;
    if (url) this.#element.href = url;
    else this.#element.removeAttribute('href');
    const texts = document.createElement('div');
    for (const [tag, textContent] of [['strong', title], ['b', price], ['small', text]]) {
      if (textContent) texts.append(Object.assign(document.createElement(tag), { textContent, dir: 'auto' }));
    }
    // The page's URL may hold a token.
    const images = image ? [Object.assign(new Image(), { referrerPolicy: 'no-referrer', alt: '', src: image })] : [];
    this.#element.replaceChildren(...images, texts);
  }
}
