//! Separates the password from a PostgreSQL URL, so that no child process has it as an argument.

use anyhow::{Context, bail, ensure};
use percent_encoding::percent_decode_str;

#[derive(Clone)]
pub struct SourceUrl {
    pub without_password: String,
    pub password: Option<String>,
}

impl SourceUrl {
    /// Follows libpq, whose URLs may have several hosts or none. No error quotes `url`.
    pub fn parse(url: &str) -> anyhow::Result<Self> {
        let rest = url.strip_prefix("postgresql://").or_else(|| url.strip_prefix("postgres://"));
        let rest = rest.context("the source URL must start with postgresql://")?;
        let (credentials, location) = rest.rsplit_once('@').unwrap_or(("", rest));
        ensure!(
            !credentials.contains('/'),
            "the source URL is ambiguous: write / in a password as %2F, and @ after the host as %40"
        );
        let (user, mut password) = match credentials.split_once(':') {
            Some((user, password)) => (user, Some(password)),
            None => (credentials, None),
        };
        let (address, query) = location.split_once('?').unwrap_or((location, ""));
        let mut parameters = Vec::new();
        for parameter in query.split_terminator('&') {
            let (key, value) = parameter.split_once('=').unwrap_or((parameter, ""));
            match decode_component(key)?.as_str() {
                "password" => password = Some(value),
                "sslpassword" => bail!("put sslpassword in a connection service file"),
                _ => parameters.push(parameter),
            }
        }
        Ok(Self {
            without_password: format!("postgresql://{user}@{address}?{}", parameters.join("&")),
            password: password.map(decode_component).transpose()?,
        })
    }

    pub fn with_parameter(&self, parameter: &str) -> Self {
        let separator = if self.without_password.ends_with('?') { "" } else { "&" };
        let without_password = format!("{}{separator}{parameter}", self.without_password);
        Self { without_password, password: self.password.clone() }
    }
}

fn decode_component(text: &str) -> anyhow::Result<String> {
    Ok(percent_decode_str(text).decode_utf8().context("the source URL is not UTF-8")?.into_owned())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn separates_the_password() {
        for (url, expected_url, expected_password) in [
            ("postgres://app:p%40ss@a:1,b:2/db", "postgresql://app@a:1,b:2/db?", Some("p@ss")),
            ("postgres://app:p@s?s@a/db", "postgresql://app@a/db?", Some("p@s?s")),
            ("postgresql:///db?password=x&port=1", "postgresql://@/db?port=1", Some("x")),
            ("postgresql://app@a/db", "postgresql://app@a/db?", None),
        ] {
            let parsed = SourceUrl::parse(url).unwrap();
            assert_eq!(parsed.without_password, expected_url);
            assert_eq!(parsed.password.as_deref(), expected_password);
        }
    }

    #[test]
    fn errors_omit_the_password() {
        for url in
            ["password=secret", "postgres://app:secret/1@a/db", "postgres://a?sslpassword=secret"]
        {
            let error = SourceUrl::parse(url).err().unwrap();
            assert!(!format!("{error:#}").contains("secret"));
        }
    }
}
