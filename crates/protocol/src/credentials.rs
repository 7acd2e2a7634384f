//! The passwords of a database, and the rules for their rotation.

use std::time::SystemTime;

use serde::{Deserialize, Serialize};

use crate::FormatVersion;
use crate::encoding::{decode, encode};
use crate::map::ScramVerifier;

/// An older node cannot decode [`Access::Role`].
pub const ROLE_LOGIN_VERSION: FormatVersion = FormatVersion(7);
/// The ParameterStatus that answers an [`Access::RoleLookup`].
pub const ROLE_PASSWORD_PARAMETER: &str = "celldb.role_password";
/// See [`Credentials::get_password_scope`].
pub const PASSWORD_SCOPE_BYTES: usize = 8;

#[derive(Serialize, Deserialize)]
pub struct RolePassword {
    pub role_id: u32,
    pub number: u32,
    pub verifier: ScramVerifier,
}

impl RolePassword {
    pub fn format_text(&self) -> String {
        hex::encode(encode(self))
    }

    pub fn parse_text(text: &str) -> Option<Self> {
        decode(&hex::decode(text).ok()?).ok()
    }
}

/// What the sessions of a user may do.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Access {
    #[default]
    ReadWrite,
    ReadOnly,
    /// What the privileges of the role with this id allow. Its database has its password.
    Role(u32),
    /// Nothing: a gateway asks for the [`RolePassword`] of the session's user.
    RoleLookup,
}

impl Access {
    /// The users whose passwords are in the cell map.
    pub const ALL: [Self; 2] = [Self::ReadWrite, Self::ReadOnly];

    pub fn is_role(self) -> bool {
        !Self::ALL.contains(&self)
    }

    /// `self` must be one of [`Access::ALL`].
    pub fn format_user_name(self, owner_name: &str) -> String {
        match self {
            Self::ReadWrite | Self::Role(_) | Self::RoleLookup => owner_name.to_owned(),
            Self::ReadOnly => format!("{owner_name}_readonly"),
        }
    }
}

/// Identifies the password with which a session has authenticated.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Login {
    pub access: Access,
    pub password_number: u32,
}

impl Login {
    /// A gateway gives a role's resumed session this `password_number` once an owner has accepted it.
    /// From then on `pg_stat_activity` lists the session, so it outlives its password like any other.
    pub const ACCEPTED_ROLE_NUMBER: u32 = u32::MAX;
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Password {
    /// The number of earlier passwords of the same user.
    pub number: u32,
    pub verifier: ScramVerifier,
}

/// The passwords of one user.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Credential {
    pub current: Password,
    /// Still accepted until the given time. It has the salt of `current`, because SCRAM sends the
    /// salt before the server knows which password the client has.
    overlap: Option<Box<(Password, SystemTime)>>,
    /// The sessions of passwords with lower numbers end.
    first_unrevoked_number: u32,
}

impl Credential {
    pub fn new(current: Password) -> Self {
        Self { current, overlap: None, first_unrevoked_number: 0 }
    }

    /// Returns the passwords with which a client may log in at `time`.
    pub fn list_passwords(&self, time: SystemTime) -> impl Iterator<Item = &Password> {
        let overlap = self.overlap.as_deref().filter(|(_, end_time)| time < *end_time);
        [&self.current].into_iter().chain(overlap.map(|(password, _)| password))
    }

    /// Returns the end of the last rotation's overlap, unless it had none or it was revoked.
    pub fn get_overlap_end_time(&self) -> Option<SystemTime> {
        self.overlap.as_deref().map(|&(_, end_time)| end_time)
    }

    /// Ends the overlap, and the sessions of all passwords but the current one.
    pub fn revoke_old_passwords(&mut self) {
        (self.overlap, self.first_unrevoked_number) = (None, self.current.number);
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Credentials {
    pub read_write: Credential,
    /// Absent until its URL is first requested.
    read_only: Option<Box<Credential>>,
}

impl Credentials {
    pub fn new(verifier: ScramVerifier) -> Self {
        Self { read_write: Credential::new(Password { number: 0, verifier }), read_only: None }
    }

    /// Returns the start of the salt of the owner's password, which every rotation keeps. It moves
    /// with the database, and a restored copy has another. A role's password is valid in one scope.
    pub fn get_password_scope(&self) -> u64 {
        let salt = &self.read_write.current.verifier.salt[..PASSWORD_SCOPE_BYTES];
        salt.iter().fold(0, |scope, &byte| scope << 8 | u64::from(byte))
    }

    pub fn find_credential(&self, access: Access) -> Option<&Credential> {
        match access {
            Access::ReadWrite => Some(&self.read_write),
            Access::ReadOnly => self.read_only.as_deref(),
            Access::Role(_) | Access::RoleLookup => None,
        }
    }

    pub fn find_credential_mut(&mut self, access: Access) -> Option<&mut Credential> {
        match access {
            Access::ReadWrite => Some(&mut self.read_write),
            Access::ReadOnly => self.read_only.as_deref_mut(),
            Access::Role(_) | Access::RoleLookup => None,
        }
    }

    /// Makes `password` current. The one that it replaces is accepted until `overlap_end_time`.
    pub fn set_password(
        &mut self,
        access: Access,
        password: Password,
        overlap_end_time: Option<SystemTime>,
    ) {
        match self.find_credential_mut(access) {
            Some(credential) => {
                let previous = std::mem::replace(&mut credential.current, password);
                credential.overlap = overlap_end_time.map(|time| Box::new((previous, time)));
            }
            None => self.read_only = Some(Box::new(Credential::new(password))),
        }
    }

    /// Returns whether a later password has replaced that of `login`, without an overlap at `time`.
    pub fn is_replaced(&self, login: Login, time: SystemTime) -> bool {
        self.find_credential(login.access).is_some_and(|credential| {
            credential.list_passwords(time).all(|password| password.number > login.password_number)
        })
    }

    pub fn is_revoked(&self, login: Login) -> bool {
        self.find_credential(login.access)
            .is_some_and(|credential| login.password_number < credential.first_unrevoked_number)
    }
}
