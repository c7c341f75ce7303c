// cause: `files`.*/usr/lib/locale/de_DE
#include <locale.h>
#include <stddef.h>

int main(void) { return setlocale(LC_NUMERIC, "de_DE.UTF-8") == NULL; }
